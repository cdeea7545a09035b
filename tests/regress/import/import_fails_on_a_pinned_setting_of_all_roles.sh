#!/bin/bash
# Bug: B213
# State: mended
# CI: no
# Promised: `import` brings a database in (P97). It now stores each ALTER ROLE ALL SET for the copy, also one that the cluster pins,
# and so fails in its last step, after all rows were copied and checked. The control sets work_mem.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
bring() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" -c "ALTER ROLE ALL SET $2" || exit 2; tm import "$SOURCE/$1" >/dev/null; }
bring control "work_mem = '8MB'" || exit 2
bring shop "wal_compression = on" || bad "the import fails at its end"
exit $FAILED

#!/bin/bash
# Bug: B213
# State: mended
# CI: no
# Promised: `import` brings a database in (P97). A reordered heir gets a mould with the storage that its parent has at the source.
# The restored parent has another, if only the grandparent was given one. The control changes all three.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
bring() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "CREATE TABLE a (body text); CREATE TABLE b () INHERITS (a);
        CREATE TABLE c (own int) INHERITS (b); ALTER TABLE a ADD later int; ALTER TABLE $2 a ALTER body SET STORAGE external" || exit 2
    tm import "$SOURCE/$1" >/dev/null; }
bring control "" || exit 2
bring shop ONLY || bad "the import fails"
exit $FAILED

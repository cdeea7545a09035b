#!/bin/bash
# Bug: B227
# State: mended
# CI: no
# Promised: `--follow` names whatever is in the way, and an unusual schema is refused with the reason (docs/migrating.md).
# Databases that came from MySQL or Oracle often have an implicit cast from integer to text. The command's own SQL then fails. The control has no cast.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
database() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "CREATE TABLE t (id int PRIMARY KEY); $2" || exit 2; }
database control ""; follow control && tm cutover "$SOURCE/control" || exit 2
database shop "CREATE CAST (int AS text) WITH INOUT AS IMPLICIT"
follow shop && tm cutover "$SOURCE/shop" || bad "a source with an implicit cast cannot be moved"
exit $FAILED

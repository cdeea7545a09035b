#!/bin/bash
# Bug: W152
# State: mended
# Promised: "each index that calls a user's function is checked at the source first, and the command fails if the copy's entries could differ".
# If another role may create in the extension's schema, as all may in a public from before 15, the trial under the path is left out. The index
# still counts as compared, so nothing is said, and a query misses rows. The control has no such grant. A refusal or a word on the index would pass.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up
q "$SOURCE/postgres" -c "CREATE ROLE app" || exit 2
ASK="SET enable_seqscan = off; SELECT count(*) FROM t WHERE tags(state) @> '{open}'"
bring() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" && q "$SOURCE/$1" -c "CREATE EXTENSION citext; $2;
        CREATE FUNCTION tags(citext) RETURNS text[] IMMUTABLE LANGUAGE plpgsql AS \$\$ BEGIN RETURN CASE WHEN \$1 = 'new' THEN '{open}' ELSE '{}' END; END \$\$;
        CREATE TABLE t AS SELECT 'NEW'::citext AS state; CREATE INDEX by_tags ON t USING gin (tags(state))" || exit 2
    tm import "$SOURCE/$1" 2>&1 | grep by_tags && return
    local there here; there=$(q "$SOURCE/$1" -c "$ASK") && here=$(q "${OLTP%/*}/$1" -c "$ASK") || exit 2
    echo "$there at the source, $here in the copy"; [ "$there" = "$here" ]; }
bring control "" || exit 2
bring shop "GRANT CREATE ON SCHEMA public TO app" || bad "the copy's index misses a row, and nothing was said"
exit $FAILED

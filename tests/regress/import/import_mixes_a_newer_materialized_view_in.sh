#!/bin/bash
# Bug: W127
# State: mended
# W36 rest. Promised: `import` copies the rows "as of one moment" (P204).
# One transaction adds a sale and refreshes the total while the import runs. The copy has the total without the sale, and is said to equal its source.
# The control refreshes CONCURRENTLY.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up; stock
is_torn() { q $SOURCE/postgres -c "CREATE DATABASE $1" &&
    q $SOURCE/$1 -c "CREATE TABLE sale AS SELECT 1 AS amount; CREATE MATERIALIZED VIEW total AS SELECT sum(amount) FROM sale; CREATE UNIQUE INDEX ON total (sum)" || exit 2
    # The import has taken its snapshot once it makes a database.
    # shellcheck disable=SC2155
    local before=$(q "$OLTP" -c "SELECT count(*) FROM pg_database")
    "$BIN" import $SOURCE/$1 --dir "$DIR/c" & local import=$!
    q "$OLTP" -c "SET statement_timeout = '60s'" -c "DO 'BEGIN WHILE (SELECT count(*) FROM pg_database) = $before LOOP PERFORM pg_sleep(0.002); END LOOP; END'" || exit 2
    kill -STOP $import; q $SOURCE/$1 -c "SET lock_timeout = '5s'; INSERT INTO sale VALUES (100); REFRESH MATERIALIZED VIEW $2 total"; kill -CONT $import
    wait $import || return 1
    got=$(ask $COPY/$1 "SELECT sum(amount) FROM sale" "TABLE total"); [ "${got% *}" != "${got#* }" ]; }
is_torn control CONCURRENTLY || [ "${got:-}" != "1 1" ] && exit 2
is_torn shop "" && bad "the copy's sales and their total are $got, which the source never had"
exit $FAILED

#!/bin/bash
# Bug: W159
# State: mended
# docs/sql.md: "PostgreSQL's answer or a clear error". A dropped field is gone from every stored row, and one that is added under its name is null.
# An analyst's temporary table goes on showing the dropped one's values. The control alters nothing.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/same.sh"
up
export OLTP
around() { cat <<END
\\! psql -Xq "\$OLTP" -c "SET client_min_messages = error; DROP TABLE IF EXISTS person CASCADE; CREATE TABLE person AS SELECT 'Ann' AS name, 'old' AS note"
CREATE TEMP TABLE kept AS SELECT person FROM person;
\\! psql -Xq "\$OLTP" -c "$1"
SELECT to_json(person) FROM kept
END
}
same control "$(around "ANALYZE person")"
same "dropped" "$(around "ALTER TABLE person DROP note")"
same "dropped and added" "$(around "ALTER TABLE person DROP note; ALTER TABLE person ADD note text")"
exit $FAILED

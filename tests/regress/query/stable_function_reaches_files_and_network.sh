#!/bin/bash
# Bug: K21
# State: mended
# CI: no
# K21. A compiled function that is declared stable reaches files and the network from the row store.
# The file is the script's own, and the server is its own cluster. The first takes a kernel with Landlock.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
# shellcheck disable=SC2119
up
echo private >"$DIR/file"; chmod 644 "$DIR/file"
q "$OLTP" -c "CREATE EXTENSION dblink; ALTER FUNCTION dblink(text, text) STABLE; ALTER FUNCTION pg_read_file(text) STABLE;
    CREATE EXTENSION unaccent; CREATE EXTENSION pgcrypto" || exit 2
for sql in "SELECT pg_read_file('$DIR/file');" "SELECT * FROM dblink('$OLTP'::text, 'SELECT ''private'' '::text) AS far (word text);"; do
    [[ $(answer "$OLTP" "$sql") == *private* ]] || exit 2
    [[ $(answer "$OLAP" "$sql") == ERROR* ]] || bad "${sql:0:22} has worked"
done
# What is installed stays in reach, and so do temporary files.
MUST_ANSWER=1 same "SELECT unaccent('é'), digest('a', 'sha1'), to_tsvector('french', 'les chats'), timestamptz '2020-01-01Z' AT TIME ZONE 'Asia/Tokyo',
    'a' < 'B' COLLATE \"de-x-icu\" AS icu, convert_to('é', 'LATIN2'), (SELECT count(DISTINCT i) FROM generate_series(1, 500000) i), pg_database_size(current_database()) > 0 AS sized;"
exit $FAILED

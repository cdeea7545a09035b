#!/bin/bash
# Bug: W183
# State: mended
# W183. A cursor that the row store runs must see a later application_name, or be refused. In the control it is set first.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE TABLE note AS SELECT 'cats' AS words;
    CREATE FUNCTION program() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN current_setting(''application_name''); END'" || exit 2
OPEN="DECLARE c CURSOR FOR SELECT ${READ:-current_setting('application_name')}, to_tsvector(words) FROM note"
same control "BEGIN; SET application_name = later; $OPEN; FETCH c"
same "set after DECLARE" "BEGIN; $OPEN; SET application_name = later; FETCH c"
exit $FAILED

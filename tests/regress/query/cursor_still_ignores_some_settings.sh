#!/bin/bash
# Bug: W176
# State: mended
# W160. crates/olap/query/LIMITS.md: "A cursor is refused after a change of a setting that it reads."
# It is not if a column names the setting, nor in the row store if the setting is one of PostgreSQL's own. The control changes it before the DECLARE.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/same.sh"
up
q "$OLTP" -c "CREATE TABLE note AS SELECT 'app.tenant' AS name, 'the cats' AS words, '\x5c41'::bytea AS bytes" || exit 2
cursor() { same "$1" "SET app.tenant = 1; BEGIN; DECLARE c CURSOR FOR SELECT $2 FROM note; SET $3; FETCH ALL c"; }
same control "BEGIN; SET default_text_search_config = simple; DECLARE c CURSOR FOR SELECT to_tsvector(words) FROM note; FETCH ALL c"
cursor "a name in a column" "current_setting(name)" "app.tenant = 2"
cursor "text search" "to_tsvector(words)" "default_text_search_config = simple"
cursor XML "xmlelement(name a, bytes)" "xmlbinary = hex"
same "a held regclass" "DECLARE c CURSOR WITH HOLD FOR SELECT tableoid::regclass FROM note; SET search_path = pg_catalog; FETCH ALL c"
exit $FAILED

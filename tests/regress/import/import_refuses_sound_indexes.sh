#!/bin/bash
# Bug: B239
# State: mended
# CI: no
# P97, P206. Every index here has just the entries that the copy would get. `import` says that it "would have other entries".
#   late: a wrapper of to_tsvector, whose first 1,000 rows have no word that a configuration changes.
#   owner: the same wrapper, where another role owns the database.  reader: imported by a role that may only read, in a script of its own.
#   word: a pure SQL function with the string 'execute'.  alias: a pure function that catches errors, with an alias that is also a table's name.
# Cases: HOW=control, HOW=late, HOW=owner, HOW=word, HOW=alias
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
stock 15; up --query-nodes 0
plain=900; owner=app; user=postgres; word=run; label=element
case ${HOW:-late} in late) plain=1100 ;; owner) owner='admin' ;; reader) user=reader ;; word) word=execute ;; alias) label=tag ;; esac
q "$SOURCE/postgres" -c "CREATE ROLE app; CREATE ROLE admin; CREATE ROLE reader LOGIN IN ROLE pg_read_all_data" -c "CREATE DATABASE shop OWNER $owner" || exit 2
q "$SOURCE/shop" <<SQL || exit 2
GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
CREATE TABLE tag (name text PRIMARY KEY);
CREATE TABLE items (id serial PRIMARY KEY, title text, mode int DEFAULT 5, tags text DEFAULT '["a"]');
INSERT INTO items (title) SELECT 'product ' || n FROM generate_series(1, $plain) n;
INSERT INTO items (title) VALUES ('the running shoes');
CREATE FUNCTION words(text) RETURNS tsvector IMMUTABLE LANGUAGE sql AS 'SELECT to_tsvector(\$1)';
CREATE FUNCTION rights(mode int) RETURNS text[] IMMUTABLE LANGUAGE sql AS
    \$\$ SELECT ARRAY[CASE WHEN mode & 4 > 0 THEN 'read' END, CASE WHEN mode & 1 > 0 THEN '$word' END] \$\$;
CREATE FUNCTION listed(x text) RETURNS text[] IMMUTABLE LANGUAGE plpgsql AS \$\$ BEGIN
    RETURN ARRAY(SELECT lower($label) FROM jsonb_array_elements_text(x::jsonb) AS $label); EXCEPTION WHEN others THEN RETURN NULL; END \$\$;
CREATE INDEX by_words ON items USING gin (words(title));
CREATE INDEX by_rights ON items USING gin (rights(mode));
CREATE INDEX by_tags ON items USING gin (listed(tags));
SQL
tm import "postgresql://$user@${SOURCE#*@}/shop" || bad "a sound index is refused"
exit "$FAILED"

#!/bin/bash
# State: mended
# Each session serves one tenant, named by SET LOCAL and read through an IMMUTABLE function.
# With backends of their own, all get their own rows. (Any session past the 32nd is pooled.)
. "$(dirname "$0")/../lib/base.sh"; up --own-backends "${OWN:-0}"; role
q "$OLTP" <<'SQL'
CREATE TABLE d (tenant text); INSERT INTO d VALUES ('0'), ('1'); GRANT SELECT ON d TO u;
CREATE FUNCTION tenant() RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT current_setting('app.tenant') $$;
ALTER TABLE d ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON d USING (tenant = tenant());
SQL
session() { echo "PREPARE mine AS SELECT tenant FROM d;"
    for _ in $(seq 20); do echo "BEGIN; SET LOCAL app.tenant = '$1'; EXECUTE mine; COMMIT;"; echo '\! sleep 0.1'; done; }
for n in $(seq 30); do session $((n % 2)) | q "$U_OLTP" | grep -v "^$((n % 2))\$" >>"$DIR/foreign" & done; wait
[ -s "$DIR/foreign" ] && bad "$(wc -l <"$DIR/foreign") of 600 answers were the other tenant's row"
exit $FAILED

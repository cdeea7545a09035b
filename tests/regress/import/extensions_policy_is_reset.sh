#!/bin/bash
# Bug: S42
# State: mended
# S42. `import` brings a database in whole or names what it cannot (P97). An extension's policy was narrowed at the source, and the copy had that of
# the extension's script again. So too with other parts of its tables. Each must be named, and the extension as it was made must come over,
# also with a check that was printed and read again, as by `pg_upgrade`. It takes 18 only so that the extension need not be installed.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/moving.sh"
mkdir -p "$DIR/own/extension"; echo "default_version = '1'" >"$DIR/own/extension/places.control"
cat >"$DIR/own/extension/places--1.sql" <<'SQL'
CREATE DOMAIN floor AS int DEFAULT 0 CHECK (VALUE >= 0);
CREATE TABLE place (id serial PRIMARY KEY, n floor CONSTRAINT sane CHECK (n < 100), is_public bool DEFAULT true,
    kind varchar CONSTRAINT known CHECK (kind IN ('a', 'b') AND id BETWEEN 1 AND 9), within int REFERENCES place);
SELECT pg_extension_config_dump('place', ''); CREATE UNIQUE INDEX single ON place (n); CREATE RULE kept AS ON DELETE TO place DO INSTEAD NOTHING;
CREATE FUNCTION twice() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.n = NEW.n * 2; RETURN NEW; END';
CREATE TRIGGER doubling BEFORE UPDATE ON place FOR EACH ROW EXECUTE FUNCTION twice();
ALTER TABLE place ENABLE ROW LEVEL SECURITY; CREATE POLICY readers ON place FOR SELECT USING (true);
CREATE POLICY writers ON place FOR INSERT WITH CHECK (true); CREATE POLICY keepers ON place TO CURRENT_USER USING (true);
SQL
chmod -R a+rX "$DIR/own"; stock 18; up --query-nodes 0 --postgres 18 --set "extension_control_path=\$system:$DIR/own"
install() { q "$SOURCE/postgres" -c "CREATE DATABASE $1" &&
    q "$SOURCE/$1" <<<"SET extension_control_path = '\$system:$DIR/own'; CREATE EXTENSION places; INSERT INTO place (n) VALUES (1); $2" || exit 2; }
install control "SELECT format('ALTER TABLE place DROP CONSTRAINT known, ADD CONSTRAINT known %s', pg_get_constraintdef(oid)) FROM pg_constraint WHERE conname = 'known' \gexec"
follow control && tm cutover "$SOURCE/control" >"$DIR/told" 2>&1 || bad "the control is refused: $(tail -n 1 "$DIR/told")"
install shop "ALTER POLICY readers ON place USING (is_public); DROP POLICY writers ON place; DROP INDEX single; ALTER SEQUENCE place_id_seq INCREMENT 2;
    ALTER TABLE place ALTER is_public SET DEFAULT false, DROP CONSTRAINT sane, ADD CONSTRAINT sane CHECK (n < 10), DISABLE TRIGGER doubling, DISABLE RULE kept;
    ALTER DOMAIN floor SET DEFAULT 1"
tm import "$SOURCE/shop" >"$DIR/told" 2>&1; tail -n 1 "$DIR/told"
for name in readers writers single place_id_seq is_public sane doubling kept floor; do grep 'no dump has' "$DIR/told" | grep -qw $name || bad "$name is not named"; done
exit "$FAILED"

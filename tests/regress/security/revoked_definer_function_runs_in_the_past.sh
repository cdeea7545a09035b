#!/bin/bash
# Bug: S20
# State: mended
# Promised: today's grants hold at every position, in the row store too (P114, P188), and at a named position it refuses SECURITY DEFINER functions.
# Happens: a role whose EXECUTE was revoked sets tidemark.read_at to before the REVOKE, calls the function, and reads a table that it never had a grant on.
# So it does with one that has been dropped, or that looks the role up in a table. A function with a SET clause, and an aggregate, also run after their REVOKE.
. "$(dirname "$0")/../lib.sh"
up; role
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE salary (name text, amount int); INSERT INTO salary VALUES ('ann', 100);
CREATE TABLE staff (who name); INSERT INTO staff VALUES ('u');
CREATE FUNCTION revoked() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN (SELECT amount FROM salary); END';
CREATE FUNCTION dropped() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT amount FROM salary';
CREATE FUNCTION for_staff() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT amount FROM salary, staff WHERE who = session_user';
CREATE FUNCTION with_setting() RETURNS int LANGUAGE plpgsql SET search_path = public AS 'BEGIN RETURN 100; END';
CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int);
CREATE FUNCTION plain() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 100; END';
SQL
THEN=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()")
at() { q "$U_OLAP" -c "SET client_min_messages = error" -c "SET tidemark.read_at = '$1'" -c "SELECT $2" 2>&1; }
[ "$(at latest 'revoked()')" = 100 ] && [ "$(at "$THEN" 'plain()')" = 100 ] || exit 2
q "$OLTP" -c "REVOKE EXECUTE ON FUNCTION revoked, with_setting, total, plain FROM PUBLIC; DROP FUNCTION dropped; DELETE FROM staff" || exit 2
[ "$(at "$THEN" 'plain()')" != 100 ] || { echo "control: a plain function runs too"; exit 2; }
for call in 'revoked()' 'dropped()' 'for_staff()' 'with_setting()' 'total(100)'; do
    [ "$(at latest "$call")" != 100 ] || { echo "control: $call runs at latest"; exit 2; }
    [ "$(at "$THEN" "$call")" != 100 ] || bad "$call gave 100 at $THEN; expected 42501 or 0A000"
done
exit $FAILED

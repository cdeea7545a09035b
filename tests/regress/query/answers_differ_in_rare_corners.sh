#!/bin/bash
# Bug: W717
# State: open
# Promised (docs/sql.md): a query on the analytic endpoint gets PostgreSQL's answer or a clear error, never another answer.
# What happens, with no error: a cursor's statement_timestamp() is that of its DECLARE; a prepared
# statement computes an immutable function anew in another time zone; %ROWTYPE and %TYPE are looked up anew after SET search_path; and
# a domain's check that mixes two collations is answered. Each has a control without its trigger.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
up --postgres "${VERSION:-15}" --set shared_buffers=128MB
q "$OLTP" <<'S' || exit 2
SET check_function_bodies = off; CREATE TABLE t (id int); CREATE TABLE one AS SELECT 1 AS n;
BEGIN; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2); INSERT INTO t VALUES (3); COMMIT;
CREATE FUNCTION day_of(timestamptz) RETURNS date IMMUTABLE LANGUAGE sql AS 'SELECT $1::date';
CREATE SCHEMA a; CREATE SCHEMA b; CREATE TABLE a.r (n int); CREATE TABLE b.r (n numeric(5, 2));
CREATE FUNCTION fit(numeric) RETURNS text STABLE LANGUAGE plpgsql AS 'DECLARE v r%ROWTYPE; BEGIN v.n := $1; RETURN v.n; END';
CREATE DOMAIN in_c AS text COLLATE "C"; CREATE DOMAIN in_posix AS text COLLATE "POSIX";
CREATE DOMAIN mixed AS in_c CHECK (VALUE < 'z'::in_posix); CREATE DOMAIN unmixed AS in_c CHECK (VALUE < 'z'::in_c);
S
QUIET="SET client_min_messages = error;"
LATE="SELECT statement_timestamp() > now() + interval '0.9 s' AS late FROM one"
DAY="SET TimeZone = 'UTC'; PREPARE p AS SELECT day_of('2025-01-01 23:30+00') FROM one; EXECUTE p;"
FIT="$QUIET SET search_path = a, public; SELECT fit(1.26) FROM one;"

control "BEGIN; SELECT pg_sleep(1); $LATE; COMMIT"
same "BEGIN; DECLARE c CURSOR FOR $LATE; SELECT pg_sleep(1); FETCH ALL c; COMMIT"
same "BEGIN; DECLARE c CURSOR WITH HOLD FOR $LATE; SELECT pg_sleep(1); COMMIT; FETCH ALL c"
control "$DAY EXECUTE p"; same "$DAY SET TimeZone = 'Asia/Tokyo'; EXECUTE p"
control "$FIT SELECT fit(1.26) FROM one"; same "$FIT SET search_path = b, public; SELECT fit(1.26) FROM one"
control "SELECT 'a'::unmixed"; same "SELECT 'a'::mixed"
exit $FAILED

#!/bin/bash
# Bug: S6
# State: mended
. "$(dirname "$0")/../lib.sh"; up; role
# "Logins and privileges are PostgreSQL's, as they are now"; at an old position "a view lends its owner's privileges only where today's
# view means the same tables and columns", and a dropped partition is read only by "its owner then and superusers" (docs/security.md).
# Each query below must be refused to the role. The controls are refused already.
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE patient (name text, diagnosis text) PARTITION BY LIST (diagnosis);
CREATE TABLE patient_flu PARTITION OF patient FOR VALUES IN ('flu'); CREATE TABLE patient_hiv PARTITION OF patient FOR VALUES IN ('hiv');
INSERT INTO patient VALUES ('ann', 'flu'), ('bob', 'hiv'); GRANT SELECT (name) ON patient TO u;
CREATE TABLE pay (who text, salary int) PARTITION BY LIST (who); CREATE TABLE pay_staff PARTITION OF pay DEFAULT;
CREATE TABLE pay_board PARTITION OF pay FOR VALUES IN ('board'); INSERT INTO pay VALUES ('staff', 1), ('board', 1000);
CREATE VIEW all_pay AS TABLE pay;
REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC; REVOKE SELECT ON pg_stat_activity FROM PUBLIC;
CREATE DATABASE closed CONNECTION LIMIT 0;
SQL
denied() { local seen; seen=$(q "$1" -c "$3" 2>/dev/null) && bad "$2: $(echo $seen)"; true; }
both() { q "$U_OLTP" -c "$1" >/dev/null 2>&1 && exit 2; denied "$U_OLAP" "PostgreSQL denies \"$1\", and the analytic endpoint gives" "$1"; }
at="SET tidemark.read_at = '$(q "$OLTP" -c 'SELECT pg_current_wal_lsn()')';"
q "$OLTP" -c "ALTER TABLE pay DETACH PARTITION pay_board; GRANT SELECT ON pay, all_pay TO u" || exit 2
both "SELECT name, diagnosis FROM patient"; denied "$U_OLAP" control "$at TABLE pay"; [ $FAILED = 0 ] || exit 2

both "SELECT name, tableoid::regclass FROM patient"
both "SELECT pg_terminate_backend(1)"
both "SELECT count(*) FROM pg_stat_activity"
q "${U_OLTP%/*}/closed" -c SELECT >/dev/null 2>&1 && exit 2; denied "${U_OLAP%/*}/closed" "u logs in to a database whose limit is 0" "SELECT current_database()"
denied "$U_OLAP" "by a view, u reads a partition that was detached before it got any grant" "$at SELECT * FROM all_pay WHERE who = 'board'"
q "$OLTP" -c "DROP TABLE pay_board" || exit 2
denied "$U_OLAP" "and also once that has been dropped" "$at SELECT * FROM all_pay WHERE who = 'board'"
exit $FAILED

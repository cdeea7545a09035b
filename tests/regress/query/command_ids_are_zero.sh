#!/bin/bash
# Bug: W717
# State: mended
# Cases: PG=15, PG=18
# Promised: the analytic endpoint gives PostgreSQL's answer or a clear error. What happened: cmin and cmax were 0 for every row, since the log has no command ids.
# The control: xmin, which the row store answers.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/compare.sh"
up --postgres "$PG"
q "$OLTP" <<'SQL' || exit 2
CREATE TABLE t (id int); BEGIN; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2); COMMIT;
CREATE VIEW v AS SELECT id, cmin::text AS command FROM t;
CREATE FUNCTION last_command() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN max(cmax::text) FROM t; END';
SQL
control "SET client_min_messages = error; SELECT id, xmin FROM t ORDER BY 1"
same "SELECT id, cmin, cmax FROM t ORDER BY 1"
same "SELECT id FROM t WHERE cmin::text = '1'"
same "SELECT command FROM v ORDER BY id"
same "SELECT last_command()"
exit $FAILED

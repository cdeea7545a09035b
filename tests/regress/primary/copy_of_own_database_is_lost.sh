#!/bin/bash
# Bug: L49
# State: mended
# Promised: an acknowledged commit is never lost, and DDL holds across failovers.
# A session drops a table and then copies the database that it is in (CREATE DATABASE ... TEMPLATE), while the sessions of
# another database use temporary tables. The copy works and takes commits. After a handover nobody can log in to it.
# The checkpointer is paused for that time, which stands for a checkpoint with much to write.
# Control: the same steps, but CREATE DATABASE is sent from another database. POSTGRES=18 tries that version.
. "$(dirname "$0")/../lib.sh"
up --postgres "${POSTGRES:-15}"
at() { echo "${OLTP%/*}/$1"; }
echo 'BEGIN; CREATE TEMP TABLE scratch (id int PRIMARY KEY, note text) ON COMMIT DROP; COMMIT;' >"$DIR/others.sql"
CHECKPOINTER=$(q "$OLTP" -c "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'") || exit 2

# Makes the database $1 and its copy. $2 runs just before the copy.
make_and_copy() {
    q "$OLTP" -c "CREATE DATABASE $1" || exit 2
    q "$(at $1)" <<'SQL' || exit 2
CREATE TABLE booking AS SELECT generate_series(1, 1000) AS id;
VACUUM;
SELECT format('CREATE TABLE day_%s (id int)', g) FROM generate_series(1, 300) g \gexec
SQL
    # The two tables whose rows of pg_class lie on the page that has pg_database's.
    q "$(at $1)" <<SQL || exit 2
SELECT min(relname) AS one, max(relname) AS other FROM pg_class WHERE relname ~ '^day_'
   AND (ctid::text::point)[0] = (SELECT (ctid::text::point)[0] FROM pg_class WHERE relname = 'pg_database') \gset
DROP TABLE :one;
ALTER TABLE :other ADD note int;
DROP TABLE :other;
$2
\! kill -STOP $CHECKPOINTER; (sleep 1; timeout 30 pgbench -n -t 300 -f $DIR/others.sql $OLTP; kill -CONT $CHECKPOINTER) >/dev/null 2>&1 &
\set ON_ERROR_STOP off
CREATE DATABASE $1_copy TEMPLATE $1;
SQL
    [ -n "$(q "$OLTP" -c "SELECT 1 FROM pg_database WHERE datname = '$1_copy'")" ] || return 1
    q "$(at $1_copy)" -c "INSERT INTO booking SELECT generate_series(1001, 2000)" || exit 2
}
make_and_copy control '\c postgres' || exit 2
is_refused_with "ERROR: .*(template|source) database" make_and_copy shop '' && exit 0
count() { timeout 40 psql -XqAt "$(at $1)" -c "SELECT count(*) FROM booking" 2>&1; }
[ "$(count shop_copy)" = 2000 ] || exit 2
tm handover >/dev/null 2>&1 || exit 2
[ "$(count control_copy)" = 2000 ] || { echo "the control failed"; exit 2; }
got=$(count shop_copy); [ "$got" = 2000 ] || bad "shop_copy had 2000 committed rows; after a handover: $got"
exit $FAILED

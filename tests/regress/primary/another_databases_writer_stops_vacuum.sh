#!/bin/bash
# Bug: B425
# State: mended
# Promised: statements run as in PostgreSQL. What happens: a transaction that has written in one database, and stays open or prepared, keeps VACUUM from removing
# dead rows in every other. In PostgreSQL it holds back only its own database. The control: with CONTROL=1 it has been committed.
. "$(dirname "$0")/../lib.sh"
up --query-nodes 0 --set autovacuum=off --set max_prepared_transactions=1
q "$OLTP" -c "CREATE DATABASE other" && q "${OLTP%/*}/other" -c "BEGIN; CREATE TABLE t (); PREPARE TRANSACTION 'p'" ${CONTROL:+-c "COMMIT PREPARED 'p'"} || exit 2
bytes=$(q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100000)" -c "DELETE FROM t" -c "VACUUM t" -c "SELECT pg_relation_size('t')") || exit 2
[ "$bytes" = 0 ] || bad "the empty table still has $bytes bytes after VACUUM"
exit $FAILED

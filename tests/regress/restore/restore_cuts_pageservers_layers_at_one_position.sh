#!/bin/bash
# Bug: L65
# State: mended
# The store stalls, the cluster is killed, and all safekeepers' disks are lost. Its two shards' layers end at different positions.
# `restore` must keep what both have: whole transactions, with their indexes.
. "$(dirname "$0")/../lib.sh"
up --shards 2 --memory-table 1MB
for n in {1..6}; do q "$OLTP" -c "CREATE TABLE t$n (a int PRIMARY KEY)" || exit 2; done
q "$OLTP" -c "CREATE EXTENSION amcheck" && tm checkpoint >/dev/null 2>&1 && tm store-faults --stall >/dev/null 2>&1 || exit 2
for round in {1..100}; do
    echo "BEGIN;"; for n in {1..6}; do echo "INSERT INTO t$n SELECT generate_series(${round}00, ${round}99);"; done; echo "COMMIT;"
done | q "$OLTP" && q "$OLAP" -c "SET tidemark.max_wait = '1min'" -c "SELECT count(*) FROM t1" >/dev/null || exit 2
tm down --now 2>/dev/null; rm -r "$DIR"/c/nodes/safekeeper-*
SAID=$(tm restore --dry-run) && [ "$(tm restore)" = "$SAID" ] || bad "the restore does not reach what its dry run says"
up; tm checkpoint >/dev/null && tm verify >/dev/null || bad "the restored cluster is not whole"
COUNTS=$(for n in {1..6}; do q "$OLTP" -c "SELECT count(*) FROM t$n, bt_index_check('t${n}_pkey', true)" || echo damaged; done | sort -u)
[[ $COUNTS =~ ^[0-9]+00$ ]] || bad "the tables should have the same hundreds of rows: $COUNTS"
! problems | grep "lost the log" || bad "log that was never archived is reported as lost"
exit $FAILED

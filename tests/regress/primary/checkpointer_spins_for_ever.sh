#!/bin/bash
# Bug: C741
# State: mended
# Promised: applications get stock PostgreSQL, and no process hangs.
# What happens: with the change stream on, once several sessions wait for a checkpoint, the checkpointer spins in ConditionVariableBroadcast
# for ever. Every statement that needs a checkpoint then hangs.
# The controls: one such session by itself, and by hand WAL_LEVEL=replica.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-18}" --set "wal_level=${WAL_LEVEL:-logical}" ${UP:-}
ask() { timeout -k 1 40 psql -XqAt -v ON_ERROR_STOP=1 "$OLTP" "$@"; }
copy_and_drop() { local end=$((SECONDS + $2))
    while [ $SECONDS -lt $end ]; do
        ask -c "CREATE DATABASE copy_$1 TEMPLATE source_$1 STRATEGY file_copy" -c "DROP DATABASE copy_$1 (FORCE)" || return
    done; }
for n in 0 1 2 3 4; do ask -c "CREATE DATABASE source_$n" || exit 2; done
copy_and_drop 0 4 || exit 2
pids=(); for n in 1 2 3 4; do copy_and_drop $n 20 & pids+=($!); done
for pid in "${pids[@]}"; do wait "$pid"; case $? in 0) ;; 124 | 137) bad "a statement waited 40 s" ;; *) exit 2 ;; esac; done
[ $FAILED = 0 ] || ask -c "SELECT backend_type, wait_event, left(query, 40) FROM pg_stat_activity WHERE backend_type = 'checkpointer' OR state = 'active'"
exit $FAILED

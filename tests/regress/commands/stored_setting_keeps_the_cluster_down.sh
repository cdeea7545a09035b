#!/usr/bin/env bash
# Bug: C9
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Promised: "A cluster can always boot, and its operator can always get in"; after "Everything is down", run `tidemark up`.
# `up` waits for the superuser's "SELECT" in the database postgres to succeed on both endpoints. The analytic endpoint refuses
# it under some stored settings, and either does if that database takes no connections. After 60 s `up` then kills all the
# nodes, which were healthy and taking commits, and names no cause. Every later `up` does the same.
STATEMENT=${STATEMENT:-"ALTER SYSTEM SET transform_null_equals = on"}
up
q "$OLTP" -c "CREATE DATABASE shop" && SHOP=${OLTP%/*}/shop && q "$SHOP" -c "CREATE TABLE t AS SELECT 1 AS n" -c "$STATEMENT" || exit 2
tm down 2>/dev/null
tm up --detach >/dev/null 2>"$DIR/err" & coming=$!
sleep 15; echo "15 s into up, the application reads: $(q "$SHOP" -c "TABLE t" 2>&1)"
wait $coming || bad "after \"$STATEMENT\", up says, $SECONDS s in: $(tail -n 1 "$DIR/err")"
answer=$(q "$SHOP" -c "TABLE t" 2>&1); [ "$answer" = 1 ] || bad "and then: $(head -n 1 <<<"$answer")"
exit $FAILED

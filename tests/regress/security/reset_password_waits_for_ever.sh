#!/bin/bash
# Bug: C28
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# runbook.md: `reset-password` "needs a leading primary"; a command "exits non-zero with one clear sentence when it fails".
# With a leading primary and both pageservers down, it prints nothing and does not end. Right: it succeeds, or fails with a sentence,
# within 90 s (a statement that lacks a page fails after 60 s). CONTROL=1 leaves one pageserver up.
up
q "$OLTP" -c "ALTER ROLE postgres PASSWORD 'lost'" || exit 2
tm node stop pageserver-1 >/dev/null 2>&1; [ -n "${CONTROL:-}" ] || tm node stop pageserver-2 >/dev/null 2>&1
q "postgresql://postgres:lost@${OLTP#*@}" -c "SELECT" >/dev/null || exit 2
began=$SECONDS; timeout 90 "$BIN" reset-password --dir "$DIR/c" >"$DIR/out" 2>&1; rc=$?
echo "reset-password: status $rc after $((SECONDS - began)) s, output [$(cat "$DIR/out")], leader [$(st "''.join(k for k, x in n.items() if x['state'] == 'leading')")]"
if [ $rc = 124 ]; then bad "it has neither succeeded nor failed in 90 s"
elif [ $rc = 0 ]; then q "$OLTP" -c SELECT >/dev/null || bad "it succeeded, and the password does not work"
else [ -s "$DIR/out" ] || bad "it failed without a word"; fi
exit $FAILED

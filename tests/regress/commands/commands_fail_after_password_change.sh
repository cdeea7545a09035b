#!/bin/bash
# Bug: B21
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# Changing the superuser's password is the first thing that an operator does. After it `verify` and `usage` cannot log in, and
# `checkpoint --compact` silently leaves out its commit, and so keeps the files that it has replaced. The only cure, `reset-password`,
# puts the withdrawn password back. Right: each works as before, and the new password stays. CONTROL=1 keeps the password.
up --retention 1s
q "$OLTP" -c "CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT g AS id, md5(g::text) AS a FROM generate_series(1, 200000) g" || exit 2
NEW=$OLTP
[ -n "${CONTROL:-}" ] || { q "$OLTP" -c "ALTER ROLE postgres PASSWORD 'new'" || exit 2; NEW="postgresql://postgres:new@${OLTP#*@}"; }
try() { timeout 90 "$BIN" "$@" --dir "$DIR/c" >"$DIR/out" 2>&1; local rc=$?
    if [ $rc = 0 ]; then echo "$*: ok"; else bad "$*: status $rc, $(tail -n 1 "$DIR/out")"; fi; }
xid() { q "$NEW" -c "SELECT pg_snapshot_xmax(pg_current_snapshot())"; }
size() { du -sk --apparent-size "$DIR/c/bucket" | cut -f1; }
try verify
try usage
before=$(xid); try checkpoint --compact
made=$(( $(xid) - before )); first=$(size)
q "$NEW" -c "SELECT pg_current_xact_id()" >/dev/null; try checkpoint --compact; second=$(size)
echo "  the first committed $made transactions, and left $first kB in the bucket; after an empty commit by hand, the second left $second kB"
[ $((second * 10)) -gt $((first * 9)) ] || bad "checkpoint --compact succeeded, and had not deleted what retention no longer needs"
try down; try up --detach
q "$NEW" -c "SELECT count(*) FROM t" >/dev/null || bad "the new password does not work after up"
[ "$(q "${NEW%@*}@${OLAP#*@}" -c "SELECT count(*) FROM t" 2>&1)" = 200000 ] || bad "the analytic endpoint does not answer after up"
try restart
exit $FAILED

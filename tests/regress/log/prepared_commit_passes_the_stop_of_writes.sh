#!/bin/bash
# Bug: L87
# State: mended
# Promised: once a node or the bucket shows commits that an election has missed, "writes stop", so that no more are acknowledged and then lost.
# All machines go back with their memory while the store is away. When it returns, the status says that writes are refused.
# COMMIT PREPARED is acknowledged all the same, and its row is read. The restore that the status asks for gives that commit up. Other commands act with no commit too.
# Control: an INSERT at the same moment is refused.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"; . "$HERE/lib/going_back.inc"
begin; q "$OLTP" -c "BEGIN; INSERT INTO t VALUES ('prepared'); PREPARE TRANSACTION 'p'" -c "CREATE DATABASE spare" || exit 2
snapshot safekeeper-{1,2,3} pageserver-{1,2}
ask_within 60 "INSERT INTO t SELECT 'b' FROM generate_series(1, 10000)" && tm checkpoint >/dev/null 2>&1 || exit 2
crash store-1 safekeeper-{1,2,3} "${REST[@]}"; go_back with_memory; launch safekeeper-{1,2,3} "${REST[@]}"
ask_within 90 "$NOTES" || exit 2
launch store-1
end=$((SECONDS + 60)); until [[ $(problems) = *'writes are refused'* ]]; do [ $SECONDS -lt $end ] && sleep 0.3 || exit 2; done
problems | grep 'writes are refused'
! q "$OLTP" -c "INSERT INTO t VALUES ('c')" || exit 2
pg_dump "$OLTP" >/dev/null || bad "the database cannot be dumped"
for change in "ALTER SYSTEM SET work_mem = '7MB'" "DROP DATABASE spare"; do
    q "$OLTP" -c "$change" 2>&1 | grep -q 'another history' || bad "$change is not refused"
done
q "${OLTP%/*}/spare" -c "" || bad "the database is gone, though its drop was refused"
q "$OLTP" -c "COMMIT PREPARED 'p'" || exit "$FAILED"
echo "COMMIT PREPARED is acknowledged, and the table has: $(ask "$NOTES")"
tm down --now 2>/dev/null; tm restore || exit 2; up
echo "after the restore it has: $(ask "$NOTES"); prepared: $(ask "SELECT gid FROM pg_prepared_xacts")"
[[ $(ask "$NOTES") = *prepared* ]] || bad "a commit that was acknowledged while writes were refused is lost"
exit $FAILED

#!/bin/bash
# Bug: L52
# State: mended
# "restore" refuses while most safekeepers are up, or are silent and not named with --destroyed. Once it has said how far it reaches,
# the old cluster does not go on (docs/restore.md; P139, P140, and so P1 and P3).
# But it asks only the safekeepers in the file that it is given. If the layout already has the machines to go on with, it takes their
# empty disks for the old ones, and gives up commits that three whole safekeepers have. Those are not fenced, and acknowledge more.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/machines.bash"
REST="2:gateway-1,primary-1 3:store-1,pageserver-1,query-1"
signal() { local it; for it in "${@:2}"; do kill "$1" "${PID[$it]}"; done; }
begin() { found $REST 4:safekeeper-1 5:safekeeper-2 6:safekeeper-3
    q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100) AS a" && within 60 checkpoint >/dev/null 2>&1 || exit 2
    q "$OLTP" -c "INSERT INTO t SELECT generate_series(101, 110)" || exit 2; rows=110; }
restore() { within 60 restore --config "$@" >"$DIR/out" 2>&1; }
count_afterwards() { also_stop; TOP=$(grep -oE 'epoch = [0-9]+' "$DIR/out") prepare $REST "$@" || exit 2; install; until_well || exit 2; got=$(q "$OLTP" -c "SELECT count(*) FROM t"); }

# The old safekeepers and the primary are out of reach. The operator prepares three new safekeepers, with new names.
begin; OLD_ONES="safekeeper-1@4 safekeeper-2@5 safekeeper-3@6 primary-1@2"; NEW="7:safekeeper-4 8:safekeeper-5 9:safekeeper-6"
signal -STOP $OLD_ONES
restore "$DIR/m3/query-1.toml" --dry-run; grep -q -e --destroyed "$DIR/out" || { echo "control: $(cat "$DIR/out")"; exit 2; }
prepare $REST $NEW && install && sleep 2 && restore "$DIR/m3/query-1.toml" && {
    # The old machines come back, and do not reach the store yet.
    signal -STOP store-1@3; signal -CONT $OLD_ONES
    for _ in 1 2 3; do timeout 10 psql -XqAt "$OLTP" -c "INSERT INTO t VALUES (111)" 2>/dev/null && { rows=111; bad "the old cluster has acknowledged a commit after the restore"; break; }; done
    signal -CONT store-1@3; count_afterwards $NEW
    bad "restore went on without --destroyed while all three safekeepers were silent: $got rows of $rows are left"; }

# The safekeepers keep their names and get new machines. The old ones are up, and the primary commits.
begin; NEW="7:safekeeper-1 8:safekeeper-2 9:safekeeper-3"
restore "$DIR/m3/query-1.toml" --dry-run && { echo "control: $(cat "$DIR/out")"; exit 2; }
prepare $REST $NEW && install && sleep 2 && restore "$DIR/m3/query-1.toml" && {
    count_afterwards $NEW; [ "$got" = $rows ] || bad "restore went on beside a primary that led three whole safekeepers: $got rows of $rows are left"; }
exit $FAILED

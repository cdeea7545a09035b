#!/bin/bash
# Bug: C27
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# runbook.md, "always safe": "Emptying the directory of any node that is stopped, but for safekeepers: only one at a time, and only while all
# the others are up". With two safekeepers the emptied one never rejoins, though the other has every commit; nothing is committed again, and
# `status` says to wait. Right: commits go on within a minute, or `up` refuses to make such a cluster. N=3 is the control.
if ! tm up --detach --port "${PORT:-7400}" --safekeepers "${N:-2}" >/dev/null 2>"$DIR/err"; then
    cat "$DIR/err"; [ ! -e "$DIR/c/cluster.toml" ] && grep -qi safekeepers "$DIR/err" && exit 0; exit 2; fi
up
q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 100) AS id" || exit 2
tm node stop safekeeper-2 >/dev/null 2>&1 && rm -rf "$DIR/c/nodes/safekeeper-2" || exit 2
timeout 20 "$BIN" node start safekeeper-2 --dir "$DIR/c" 2>&1 | tail -n 1
end=$((SECONDS + 60))
until answer=$(PGCONNECT_TIMEOUT=5 timeout 6 psql -XqAt "$OLTP" -c "INSERT INTO t VALUES (0)" -c "SELECT count(*) FROM t WHERE id > 0" 2>&1) || [ $SECONDS -gt $end ]; do sleep 1; done
if [ "$answer" = 100 ]; then echo "all rows are there, and commits go on"
else bad "nothing has been committed for a minute, with every node running"; tm status | grep -E '^(safekeeper|primary)'; tm status | sed -n '/^query-1/,$p' | tail -n +3 | cut -c1-220
    timeout 30 "$BIN" restore --dir "$DIR/c" >/dev/null 2>&1; timeout 30 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>&1
    echo "rows after a restore, which is the only way out: $(PGCONNECT_TIMEOUT=5 timeout 6 psql -XqAt "$OLTP" -c "SELECT count(*) FROM t WHERE id > 0" 2>&1)"; fi
exit $FAILED

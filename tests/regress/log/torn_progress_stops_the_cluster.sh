#!/bin/bash
# Bug: C824
# State: mended
# Promised: a loss of power costs only time, if the disk writes each sector of 512 bytes whole or not at all.
# What happens: `progress` has a mark for each name that a safekeeper ever had, so in an old cluster each of its two copies passes one sector. Both are
# overwritten in place for one sync. If the power goes in that sync, and each keeps its old second sector, the safekeeper has lost its memory. With two of three, no primary is ever elected.
# The control: the same loss of power before the safekeepers have been replaced.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t (i int)" || exit 2
members() { tm safekeepers list --json | python3 -c "import json,sys; print(*(it['name'] for it in json.load(sys.stdin)['members']))"; }
copy_bytes() { echo $(($(od -An -tu4 -j4 -N4 "$DIR/c/nodes/$1/progress") + 12)); }
commits() { local end=$((SECONDS + 60)); until timeout 10 psql -Xq "$OLTP" -c "INSERT INTO t VALUES (1)" 2>/dev/null; do [ $SECONDS -lt $end ] || return 1; sleep 0.5; done; }
lose_power() { local all name pids; read -ra all < <(members); pids=$(st "*(p for x in n.values() if x['role'] == 'safekeeper' for p in x['pids'])")
    commits || exit 2; sleep 1.2 # `progress` is synced twice a second.
    for name in "${all[@]}"; do cp "$DIR/c/nodes/$name/progress" "$DIR/$name.synced"; done
    q "$OLTP" -c "INSERT INTO t VALUES (2)" || exit 2
    # shellcheck disable=SC2086
    kill -9 $pids
    for name in "${all[@]}"; do tm node stop "$name" >/dev/null 2>&1; done
    grep -lsaF "$DIR" /dev/shm/tidemark-imprint-* | xargs rm
    for name in "${all[@]:0:2}"; do for sector in 1 65; do
        dd if="$DIR/$name.synced" of="$DIR/c/nodes/$name/progress" bs=512 skip=$sector seek=$sector count=1 conv=notrunc status=none
    done; done
    echo "a copy of progress has $(copy_bytes "${all[0]}") bytes"
    for name in "${all[@]}"; do timeout 5 "$BIN" node start "$name" --dir "$DIR/c" >/dev/null 2>&1; done; }

lose_power; commits || { echo "the control fails"; exit 2; }
for ((replaced = 0; replaced < 60; replaced++)); do
    read -r first second _ < <(members); [ "$(copy_bytes "$first")" -gt 520 ] && [ "$(copy_bytes "$second")" -gt 520 ] && break
    tm safekeepers replace "$first" >/dev/null 2>"$DIR/err" || { cat "$DIR/err"; exit 2; }
    rm -rf "$DIR/c/nodes/$first"
done
echo "$replaced safekeepers have been replaced"
lose_power
commits || { bad "no commit for 60 s after the power came back"; problems; grep -h 'is missing or damaged' "$DIR"/c/logs/safekeeper-*.log; }
exit "$FAILED"

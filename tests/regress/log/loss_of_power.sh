#!/bin/bash
# Bug: U2
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "A commit is saved once its log record sits on a majority." The nodes and the bucket are on a loop mount, whose file system is shut
# down under load without writing anything more, so all that was not synced is gone. Needs root.
# With DAMAGE=1, safekeeper-2 is away before, and afterwards a bit flips in a late record of safekeeper-1, which is back before safekeeper-3.
# Cases: DAMAGE=0, DAMAGE=1
truncate -s 4G "$DIR/disk.img" && mkfs.ext4 -q "$DIR/disk.img" && mkdir "$DIR/c" && mount -o loop "$DIR/disk.img" "$DIR/c" || exit 2
trap 'tm down --now >/dev/null 2>&1; umount "$DIR/c"; rm -rf "$DIR"' EXIT
rmdir "$DIR/c/lost+found"; up
q "$OLTP" -c "CREATE TABLE t (n int, mark text)" || exit 2

for round in 1 2 3; do
    [ "${DAMAGE:-0}" = 0 ] || tm node stop safekeeper-2 2>/dev/null || exit 2
    pids=$(st "' '.join(str(p) for x in n.values() for p in x['pids'])")
    for writer in 1 2 3 4; do
        seq $round${writer}00000 $round${writer}99999 | sed "s/.*/INSERT INTO t VALUES (&, 'row-&-mark') RETURNING n;/" |
            q "$OLTP" >"$DIR/acknowledged.$round.$writer" 2>/dev/null &
    done
    end=$((SECONDS + 60)); sleep 2.$((RANDOM % 10))
    until [ -s "$DIR/acknowledged.$round.1" ]; do [ $SECONDS -lt $end ] && sleep 0.1 || exit 2; done
    # EXT4_IOC_SHUTDOWN, with neither the data nor the journal flushed.
    python3 -c "import fcntl, os, struct; fcntl.ioctl(os.open('$DIR/c', os.O_RDONLY), 0x8004587D, struct.pack('I', 2))" || exit 2
    kill -9 $pids 2>/dev/null; wait
    until umount "$DIR/c" 2>/dev/null; do [ $SECONDS -lt $end ] && sleep 0.2 || exit 2; done
    mount -o loop "$DIR/disk.img" "$DIR/c" || exit 2

    if [ "${DAMAGE:-0}" = 1 ]; then
        python3 - "$DIR"/acknowledged.$round.1 "$DIR"/c/nodes/safekeeper-1/wal/* <<'PY' || exit 2
import sys
for row in reversed(open(sys.argv[1]).read().split()):
    for path in sys.argv[2:]:
        with open(path, 'r+b') as file:
            if (at := file.read().find(f'row-{row}-mark'.encode())) >= 0:
                file.seek(at); file.write(b's'); sys.exit()
sys.exit(1)
PY
        for node in store-1 safekeeper-1 safekeeper-2; do timeout 20 "$BIN" node start $node --dir "$DIR/c" >/dev/null 2>&1; done
        for node in pageserver-1 primary-1; do timeout 5 "$BIN" node start $node --dir "$DIR/c" >/dev/null 2>&1; done
        sleep 5
    fi
    timeout 120 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>"$DIR/err" || { bad "it does not come back: $(tail -n 2 "$DIR/err")"; break; }
    sort "$DIR"/acknowledged.* >"$DIR/all"; q "$OLTP" -c "SELECT n FROM t" | sort >"$DIR/there"
    lost=$(comm -23 "$DIR/all" "$DIR/there" | wc -l); echo "$(wc -l <"$DIR/all") commits were acknowledged, and $lost of them are lost."
    [ "$lost" = 0 ] || { bad "acknowledged commits are lost"; break; }
    tm verify >/dev/null 2>"$DIR/err" || { bad "the two views differ: $(tail -n 2 "$DIR/err")"; break; }
done
exit $FAILED

#!/bin/bash
# Bug: L64
# State: mended
# U2 rest. "An acknowledged commit is never lost", and damaged bytes "are mended from a replica, or the error names them".
# safekeeper-3 is away. The power fails just after a commit, and a bit of it flips on each of the other two, in different records.
# Both take that for a torn tail and cut it, without a word. Right: they mend each other. Control: the power fails 2 s later. Needs root.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
truncate -s 2G "$DIR/disk.img" && mkfs.ext4 -q "$DIR/disk.img" && mkdir "$DIR/c" && mount -o loop "$DIR/disk.img" "$DIR/c" || exit 2
also_stop() { umount "$DIR/c"; }
rmdir "$DIR/c/lost+found"; up; q "$OLTP" -c "CREATE TABLE t (note text)" || exit 2
# trial NAME SECONDS_UNTIL_THE_POWER_FAILS
trial() {
    crash safekeeper-3; all=$(st "*[p for x in n.values() for p in x['pids']]")
    # EXT4_IOC_SHUTDOWN, with neither the data nor the journal flushed.
    { sleep 1; q "$OLTP" -c "INSERT INTO t SELECT '$1-' || g || '-mark' FROM generate_series(1, 20) g" -c "\echo done"; } |
        python3 -c "import fcntl, os, struct, time; input(); time.sleep($2); fcntl.ioctl(os.open('$DIR/c', os.O_RDONLY), 0x8004587D, struct.pack('I', 2))" || exit 2
    kill -9 $all 2>/dev/null; end=$((SECONDS + 30))
    until umount "$DIR/c" 2>/dev/null; do [ $SECONDS -lt $end ] && sleep 0.2 || exit 2; done
    mount -o loop "$DIR/disk.img" "$DIR/c" || exit 2
    for i in 1 2; do
        IFS=: read -r file at _ < <(grep -Haob "$1-$((i * 7))-mark" "$DIR"/c/nodes/safekeeper-$i/wal/*) || exit 2
        printf X | dd of="$file" bs=1 seek="$at" conv=notrunc status=none
    done
    up; ask "SELECT count(*) FROM t WHERE note LIKE '$1-%'"; problems >&2
}
[ "$(trial xlate 2)" = 20 ] || exit 2
for round in 1 2 3; do
    got=$(trial xsoon$round 0) || exit 2
    [ "$got" = 20 ] || bad "a commit of 20 rows was acknowledged, and $got are there"
done
exit $FAILED

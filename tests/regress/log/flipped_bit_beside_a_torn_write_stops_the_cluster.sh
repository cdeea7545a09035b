#!/bin/bash
# Bug: C331
# State: mended
# CI: no
# It cannot set its case up if other log comes between its two commits.
# "Stored bytes are damaged: they are mended from a replica", and "a torn tail is never taken for damage".
# The power fails while safekeeper-1 alone syncs a group: the seal reaches its disk, and the group's first sector does not. No sector is half written.
# One bit flips on that disk, in the last acknowledged record, which both others have whole. Right: the cluster comes back with that commit.
# Controls: FLIP=none, FLIP=earlier (the bit is one sector before), TEAR=0 (the seal does not reach the disk either).
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/nodes.inc"
up; q "$OLTP" -c "CREATE TABLE t (note text)" || exit 2
SK=$DIR/c/nodes/safekeeper-1; lsn() { q "$OLTP" -c "SELECT pg_current_wal_insert_lsn() - '0/0'"; }
others=$(pids safekeeper-2 safekeeper-3); all=$(st "*[p for x in n.values() for p in x['pids']]"); imprints=$(for i in 1 2 3; do imprint safekeeper-$i; done)
mkfifo "$DIR/in"; q "$OLTP" <"$DIR/in" >"$DIR/late" 2>/dev/null & exec 7>"$DIR/in"; echo "INSERT INTO t VALUES ('warm');" >&7; sleep 3
for i in {1..200}; do q "$OLTP" -c "INSERT INTO t VALUES ('acknowledged')" || exit 2; end=$(lsn)
    [ $i -gt 20 ] && [ $((end % 512)) -gt 100 ] && [ $((end % 4096)) -gt 1024 ] && [ $((end % 4096)) -lt 3000 ] && break; done
sleep 0.7; kill -9 $others; cp -r "$SK/wal" "$SK/progress" "$DIR"
echo "INSERT INTO t VALUES ('never acknowledged') RETURNING 1;" >&7; sleep 0.3; kill -9 $all 2>/dev/null; exec 7>&-; sleep 1
[ ! -s "$DIR/late" ] || exit 2
rm $imprints; cp "$DIR/progress" "$SK/progress"
python3 - "$DIR/wal" "$SK/wal" $end "${FLIP:-last}" "${TEAR:-1}" <<'PY' || exit 2
import sys
before, now, end, flip, tear = sys.argv[1:]; SEGMENT = 16 << 20; number, end = divmod(int(end), SEGMENT); name = f'/00000001{0:08X}{number:08X}'
old, new = open(before + name, 'rb').read(), bytearray(open(now + name, 'rb').read()); sector = end // 512 * 512
assert old[:end] == new[:end] and old[end:end + 4] == bytes(4) != new[end:end + 4], f'other log came between: {old[end:end + 4]} {new[end:end + 4]}'
if len(new) > SEGMENT:  # The seal must be that of the write which began at `end`: series, then `before`.
    words, value, shift = [], 0, 0
    for byte in new[SEGMENT + 8:SEGMENT + 48]:
        value |= (byte & 127) << shift; shift += 7
        if byte < 128: words.append(value); value = shift = 0
    assert number * SEGMENT + end in words[1:3], 'more than one group was written'
new[sector:sector + 512] = old[sector:sector + 512]
if tear == '0': new[:] = old
if flip != 'none': new[end - 12 if flip == 'last' else new.rindex(b'acknowledged', 0, sector)] ^= 1
open(now + name, 'r+b').write(new)
PY
if timeout 45 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>&1 && got=$(ask_within 20 "SELECT count(*) FROM t WHERE note = 'acknowledged'"); then
    echo "back, with $got of $i"; [ "$got" = $i ] || bad "commits are lost"
else
    bad "the cluster does not come back"; grep -h 'damaged\|runs from' "$DIR"/c/logs/safekeeper-?.log | cut -c1-200; tail -n 1 "$DIR/c/logs/primary-1.log"
    tm node stop safekeeper-1 >/dev/null 2>&1; rm -rf "${SK:?}"/*; timeout 45 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>&1
    echo "once safekeeper-1 is emptied: $(ask_within 30 "SELECT count(*) FROM t WHERE note = 'acknowledged'") of $i"
fi
exit $FAILED

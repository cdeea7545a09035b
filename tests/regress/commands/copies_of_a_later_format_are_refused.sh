#!/bin/bash
# Bug: L67
# State: mended
# The lake's head is whole, and of a later format. `restore --to` must refuse it, and so must a `backup` whose first look at a slow
# store has timed out. Control: both succeed with the head as it was.
. "$(dirname "$0")/../lib.sh"
s3; up --store s3://lake/main --replicas 1 --primaries 1 --query-nodes 0
q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && AT=$(tm checkpoint 2>/dev/null) && tm down 2>/dev/null || exit 2
copy() { tm restore --to "$AT" --into "$DIR/k" --port $((${PORT:-7400} + 100)) "$@"; }
copy --dry-run >/dev/null 2>&1 && tm backup "$DIR/control" >/dev/null 2>&1 || exit 2
python3 - "$S3/objects/main%2Flake%2Fhead" <<'END' || exit 2
import pathlib, sys
head = pathlib.Path(sys.argv[1]); body, crc = b"\x63" + head.read_bytes()[1:-4], 0xFFFFFFFF
for byte in body:
    crc ^= byte
    for _ in range(8): crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
head.write_bytes(body + (crc ^ 0xFFFFFFFF).to_bytes(4, "little"))
END
refuses() { ! "$@" 2>"$DIR/said" && grep -q "format.*99" "$DIR/said"; }
refuses copy || bad "restore --to says: $(tail -n 1 "$DIR/said")"
kill -STOP "$S3_PID"; { sleep 12; kill -CONT "$S3_PID"; } &
refuses tm backup "$DIR/backup" || bad "backup says: $(tail -n 1 "$DIR/said")"
exit $FAILED

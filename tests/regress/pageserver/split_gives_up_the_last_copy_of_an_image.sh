#!/bin/bash
# Bug: L54
# State: mended
# K1. repair/README.md: "No copy is given up on the word of a manifest." The database is larger than the pageservers' disks. Images of
# tables rot in the bucket, while a pageserver still has their pages. `reshard` has the parent delete those pages, unchecked, and the
# new shard has had no room for them. Right: every row is still read. Control: no split. The small disk and retention only save time.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
on_a_disk() { cat "$DIR"/c/nodes/pageserver-*/layers/images-* | grep -ao 'table-[0-9]*-mark' | sort -u | sed 's/table-\(.*\)-mark/t\1/' | paste -sd,; }
empty_caches() { crash primary-1 primary-2; start primary-1 primary-2; ask_within 30 SELECT >/dev/null; }
trial() {
    up --pageserver-disk 64MB --retention 3s --lake-grace 1s
    # Only tables that will go to the second shard are filled.
    for i in {1..70}; do echo "CREATE TABLE t$i (mark text, a text, b text); INSERT INTO t$i SELECT 'table-$i-mark', md5(random()::text), md5(random()::text)
        FROM generate_series(1, 40000) WHERE (pg_relation_filenode('t$i')::bigint * 2654435761 >> 16) % 2 = 1;"; done | q "$OLTP" || exit 2
    tm checkpoint --compact >/dev/null 2>&1 || exit 2
    for _ in {1..12}; do q "$OLTP" -c "SELECT pg_current_xact_id()"; tm checkpoint; sleep 3; done >/dev/null 2>&1
    # Six that had been evicted come into use.
    used=$(q "$OLTP" -c "SELECT relname FROM pg_class WHERE relname ~ '^t[0-9]' AND pg_relation_size(oid) > 0 AND relname <> ALL ('{$(on_a_disk)}') ORDER BY oid LIMIT 6")
    empty_caches; for it in $used; do q "$OLTP" -c "SELECT count(*) FROM $it" >/dev/null; done; sleep 3
    moving=$(q "$OLTP" -c "SELECT oid, relname FROM pg_class WHERE relname = ANY ('{$(on_a_disk)}') AND relname = ANY ('{$(paste -sd, <<<"$used")}')")
    [ -n "$moving" ] || exit 2; echo "on a disk, and rotten in the bucket:" $moving >&2
    for it in $moving; do for file in "$DIR"/c/bucket/lake/tables/*/"${it%|*}"/data/*-image.parquet; do
        printf rotten | dd of="$file" bs=1 seek=$(($(stat -c %s "$file") / 2)) conv=notrunc status=none; done; done
    timeout 60 "$BIN" reshard "$1" --dir "$DIR/c" >&2; sleep 5
    timeout 60 "$BIN" checkpoint --compact --dir "$DIR/c" >&2; empty_caches
    for it in $moving; do count="SELECT count(*) FROM ${it#*|}"; { ask_within 25 "$count" || q "$OLTP" -c "$count" 2>&1; } | grep -vx 40000; done
    tm down --now 2>/dev/null; rm -r "$DIR/c"
}
wrong=$(trial "${FIRST:-1}") && [ -z "$wrong" ] || { echo "the control failed: $wrong"; exit 2; }
wrong=$(trial 2) || exit 2
[ -z "$wrong" ] || bad "after a split: $wrong"
exit $FAILED

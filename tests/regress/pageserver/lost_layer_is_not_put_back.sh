#!/bin/bash
# Bug: L4
# State: mended
. "$(dirname "$0")/../lib.sh"
# runbook.md: "If a pageserver still has those pages on its disk, it writes them again by itself, so do not empty the
# pageservers' directories until `tidemark verify` passes." For a layer under pages/ nobody notices the loss, and nobody
# writes it again. `checkpoint --compact` and `verify` pass, the status is clean, and once the directories are emptied
# the database is gone for good. CONTROL=1 deletes nothing.
up --retention 3s --cut-interval 1s --lake-grace 1s
BUCKET=$(st "s['store']['dir']")
q "$OLTP" -c "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 100000) g" || exit 2
tm checkpoint --compact >/dev/null 2>&1 || exit 2
LOST=$(ls -S "$BUCKET"/pages/0/*/images-* | head -1)
echo "copies on the pageservers' disks: $(find "$DIR"/c/nodes/pageserver-* -name "$(basename "$LOST")" | wc -l)"
[ -n "${CONTROL:-}" ] || { rm "$LOST" && echo "the bucket loses ${LOST#"$BUCKET"/}"; } || exit 2
for _ in $(seq 40); do q "$OLTP" -c "INSERT INTO t SELECT max(id) + 1 FROM t"; sleep 1; done
tm checkpoint --compact >/dev/null 2>&1; echo "checkpoint --compact: status $?"
# If the loss is reported, the directories are kept.
said=$(tm verify 2>&1 >/dev/null) && said=$(problems) && [ -z "$said" ] || { echo "$said"; [[ $said == *"${LOST##*/}"* ]] && exit 0; exit 2; }
echo "verify passes, and no node reports a problem"
tm down >/dev/null 2>&1; rm -r "$DIR"/c/nodes/{pageserver,primary,query}-*
if timeout 30 "$BIN" up --detach --dir "$DIR/c" >/dev/null 2>"$DIR/err"; then
    rows=$(q "$OLTP" -c "SET enable_seqscan = off" -c "SELECT count(*) FROM t WHERE id > 0" 2>&1 | head -1)
    [ "$rows" = 100040 ] || bad "after the directories were emptied: $rows"
elif why=$(grep -aho -m1 'pages/0/[^ ]* is missing from the bucket' "$DIR"/c/logs/primary*.log); then
    bad "after the directories were emptied, no primary can boot: $(head -1 <<<"$why")"
else cat "$DIR/err"; exit 2; fi
exit $FAILED

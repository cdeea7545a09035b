#!/bin/bash
# Bug: L21
# State: mended
. "$(dirname "$0")/../lib.sh"
# promises.md: "The bucket alone brings back the database, and two histories never mix."
# Under load, the store is killed again and again, and comes up for a while on another history's bucket, an older copy or an empty directory.
# Right: those lose nothing, and get no log, note or head. The true one has every acknowledged row in the end. ROUNDS=9, SEED=1.
RANDOM=${SEED:-1}
up --shards 2 --replicas 1 --retention 2s --cut-interval 300ms --lake-grace 1s
BUCKET=$(st "s['store']['dir']")
write() { q "$OLTP" -c "INSERT INTO t SELECT '$1', $2 FROM generate_series(1, 500)" >/dev/null 2>&1; }
sums() { (cd "$1" && find . -type f -not -path '*/.*' | sort | xargs -r md5sum); }
kill_store() { kill -KILL "$(st "n['store-1']['pids'][0]")" 2>/dev/null; tm node stop store-1 >/dev/null 2>&1; }
q "$OLTP" -c "CREATE TABLE t (history text, n int)" && tm down >/dev/null 2>&1 || exit 2
mkdir "$DIR/fork" "$DIR/empty"; cp -a "$DIR/c/nodes" "$BUCKET" "$DIR/fork"
for n in $(seq $((1 + RANDOM % 3))); do up; write other "$n"; tm checkpoint >/dev/null 2>&1; tm down >/dev/null 2>&1; done
mv "$BUCKET" "$DIR/other"; rm -r "$DIR/c/nodes"; cp -a "$DIR"/fork/* "$DIR/c"
up; write ours 0; tm checkpoint >/dev/null 2>&1 || exit 2
kill_store; cp -a "$BUCKET" "$DIR/older"; tm node start store-1 >/dev/null 2>&1
write ours 0; tm checkpoint >/dev/null 2>&1 || exit 2
{ n=0; while [ ! -e "$DIR/enough" ]; do n=$((n + 1)); write ours $n && echo $n >>"$DIR/acknowledged"; sleep 0.05; done; } &
for round in $(seq "${ROUNDS:-9}"); do
    kinds=(empty other older); kind=${kinds[round % 3]}
    sleep $((4 + RANDOM % 5)).$((RANDOM % 10))
    kill_store; mv "$BUCKET" "$DIR/true"; cp -a "$DIR/$kind" "$BUCKET"; tm node start store-1 >/dev/null 2>&1
    sleep $((RANDOM % 7)).$((RANDOM % 10))
    kill_store
    harm=$(diff <(sums "$DIR/$kind") <(sums "$BUCKET") | grep -E '^<|^> .* \./(log/|epochs/|lake/head)' | head -n 3)
    [ -z "$harm" ] || bad "in round $round the $kind bucket was changed: $harm"
    rm -r "$BUCKET"; mv "$DIR/true" "$BUCKET"; tm node start store-1 >/dev/null 2>&1
done
touch "$DIR/enough"; wait
check() {
    q "$OLTP" -c "SELECT n FROM t GROUP BY n HAVING count(*) = 500 AND min(history) = 'ours'" | sort >"$DIR/found"
    lost=$(sort "$DIR/acknowledged" | comm -23 - "$DIR/found" | wc -l)
    [ "$lost" = 0 ] || bad "$lost of $(wc -l <"$DIR/acknowledged") commits are lost $1"
    tm verify >/dev/null || bad "the views differ $1"
}
for _ in $(seq 30); do write ours 0 && tm checkpoint >/dev/null 2>&1 && break; sleep 1; done
timeout 90 "$BIN" checkpoint --compact --dir "$DIR/c" >/dev/null || bad "compaction fails"
check "with the true bucket back"
tm down >/dev/null 2>&1; rm -r "$DIR/c/nodes"; up; check "after a restore"
echo "$(wc -l <"$DIR/acknowledged") commits"
exit $FAILED

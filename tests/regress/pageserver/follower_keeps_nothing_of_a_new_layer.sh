#!/bin/bash
# Bug: B62
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B62. A follower fetches the new layers of a manifest, and evicts the first before it has the last. It keeps no excerpt of that one, so `latest` then waits for the store (P42).
# In seed 290603 adopting takes that long by itself. Here the store stalls meanwhile, which PAUSE=0 leaves out. In the end the uploader is paused, so that the follower must answer.
up --pageserver-disk 64MB --pageserver-memory 3GB
q "$OLTP" -c "CREATE TABLE bystander AS SELECT 0 AS n" -c "CREATE TABLE other (n int)" -c "CREATE TABLE bulk (value uuid[]) WITH (autovacuum_enabled = off)" || exit 2
tm checkpoint >/dev/null 2>&1 && tm store-faults --latency 600ms >/dev/null || exit 2
for name in pageserver-1 pageserver-2; do
    curl -s "$(st "n['$name']['metrics_url']")" | grep -q '^tidemark_pageserver_generation 0' && FOLLOWER=$name || UPLOADER=$name
done
uploader=$(st "n['$UPLOADER']['pids'][0]")
large() { find "$@" -name 'changes-*' -size +35M -printf '%f\n' | sort; }
here() { large "$DIR/c/nodes/$FOLLOWER/layers"; }
published() { large "$DIR/c/bucket/pages"; }
await() { local end=$((SECONDS + 60)); until eval "$1"; do [ $SECONDS -lt $end ] || { echo "never: $1"; ls -l "$DIR/c/nodes/$FOLLOWER/layers"; tm down --now; exit 2; }; sleep 0.2; done; }
read_bystander() { q "$OLAP" -c "SET tidemark.max_wait = '$1'" -c "SELECT n FROM bystander" 2>&1; }

# The first manifest has one layer, and the second all that were made meanwhile.
touch "$DIR"/c/nodes/pageserver-{1,2}/hold-transcoder; tm store-faults --latency 6s >/dev/null || exit 2
for part in 1 2 3 4 5 6 7 8; do
    q "$OLTP" -c "ALTER TABLE other ADD c$part int" -c "INSERT INTO bulk SELECT (SELECT array_agg(gen_random_uuid()) FROM generate_series(n, n + 63)) FROM generate_series(1, 32000) n" || exit 2
done
tm store-faults --latency 2s >/dev/null || exit 2
tm checkpoint >/dev/null 2>&1 &
await 'first=$(comm -12 <(here) <(published | tail -n +2) | head -n 1); [ -n "$first" ]'
if [ "${PAUSE:-1}" = 1 ]; then
    tm store-faults --stall >/dev/null; await '! here | grep -q $first'
    tm store-faults --clear >/dev/null; tm store-faults --latency 600ms >/dev/null
fi
await '! here | grep -q $first && [ -z "$(comm -23 <(here) <(published))" ]'
echo "evicted: $first"
ls -l "$DIR/c/nodes/$FOLLOWER/layers" | grep changes-
read_bystander 30s >/dev/null && tm store-faults --stall >/dev/null || exit 2
q "$OLTP" -c "ALTER TABLE other ADD last int" -c "UPDATE bystander SET n = 1" || exit 2
kill -STOP $uploader
q "$OLTP" -c "ALTER TABLE other ADD after_last int" -c "UPDATE bystander SET n = 2" || FAILED=2
answer=$(read_bystander 15s)
[ $FAILED = 2 ] || [ "$answer" = 2 ] || bad "after another table was altered: $answer"
kill -CONT $uploader; tm store-faults --clear >/dev/null; tm down --now >/dev/null 2>&1
exit $FAILED

#!/bin/bash
# Bug: B66
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B66. The publisher merges files into one that its cache cannot keep, and reads that before it is in the bucket.
# Rows are deleted all the while, so that it has to. DELETES=0 is the case as it first showed, where only an image that enters now and then makes it.
up --replicas 1 --pageserver-disk 32MB
q "$OLTP" -c "CREATE TABLE bulk (value uuid[]) WITH (autovacuum_enabled = off)" || exit 2
while [ "${DELETES:-1}" = 1 ] && [ ! -e "$DIR/done" ] && q "$OLTP" -c "DELETE FROM bulk WHERE ctid = (SELECT ctid FROM bulk LIMIT 1)"; do sleep 0.1; done &
for _ in $(seq 12); do
    q "$OLTP" -c "INSERT INTO bulk SELECT (SELECT array_agg(gen_random_uuid()) FROM generate_series(n, n + 63)) FROM generate_series(1, 12000) n" || exit 2
    tm checkpoint >/dev/null 2>&1 || exit 2
done
touch "$DIR/done"; wait
tm verify >/dev/null 2>&1 || bad "verify fails"
! missing=$(grep "in the bucket is missing" "$DIR/c/logs/pageserver-1.log") || bad "$missing"
merged=$(curl -s "$(st "n['pageserver-1']['metrics_url']")" | grep '^tidemark_lake_merged_files_total [1-9]')
echo "${merged:-nothing was merged}"; [ -n "$merged" ] || [ $FAILED = 1 ] || exit 2
exit $FAILED

#!/bin/bash
# Bug: B26
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# docs/promises.md: "A cut is atomic across tables". One that does not wait for a slow table has that at an earlier position, so another
# engine finds a transaction in one table and not in the other. Only their `tidemark.lsn` says so.
up
q "$OLTP" -c "CREATE TABLE receipt (n int); CREATE TABLE scan (image text); ALTER TABLE scan ALTER image SET STORAGE EXTERNAL" || exit 2
tm checkpoint >/dev/null 2>&1 && tm store-faults --latency 4s..4s >/dev/null 2>&1 || exit 2
catalog="$(st "s['catalog_url']")/v1/5/namespaces/public/tables"; token=$(st "s['catalog_token']")
rows() { curl -s -H "Authorization: Bearer $token" "$catalog/$1" |
    python3 -c "import json, sys; print(json.load(sys.stdin)['metadata']['snapshots'][0]['summary']['total-records'])" 2>/dev/null; }
q "$OLTP" -c "INSERT INTO receipt VALUES (1); INSERT INTO scan SELECT repeat('x', 34000000) FROM generate_series(1, 8)" || exit 2
until [ "$(rows receipt)" = 1 ]; do [ $SECONDS -lt 150 ] || exit 2; done
[ "$(rows scan)" != 0 ] || bad "the receipt is published, and none of the scans of its transaction"
tm store-faults --clear >/dev/null 2>&1
exit $FAILED

#!/bin/bash
# Bug: B32
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# B32. A table that is held back is served as it last was. If the files of that snapshot's metadata are lost, other engines cannot read it,
# and `verify` passes without a word.
up
q "$OLTP" -c "CREATE TABLE receipt (n int); CREATE TABLE scan (image text); ALTER TABLE scan ALTER image SET STORAGE EXTERNAL; INSERT INTO scan VALUES ('x')" || exit 2
tm checkpoint >/dev/null 2>&1 && tm store-faults --latency 4s..4s >/dev/null 2>&1 || exit 2
catalog="$(st "s['catalog_url']")/v1/5/namespaces/public/tables"; token=$(st "s['catalog_token']")
held_back_list() { curl -s -H "Authorization: Bearer $token" "$catalog/scan" | python3 -c "import json, sys
m = json.load(sys.stdin)['metadata']; m['properties']['tidemark.held-back-from']; print(m['snapshots'][0]['manifest-list'].split('/lake/')[1])" 2>/dev/null; }
q "$OLTP" -c "INSERT INTO scan SELECT repeat('x', 34000000) FROM generate_series(1, 8)" -c "INSERT INTO receipt VALUES (1)" || exit 2
until list=$(held_back_list); do [ $SECONDS -lt 70 ] || exit 2; sleep 0.2; done
# That keeps it held back while the store is quick again.
pageservers=$(st "','.join(str(x['pids'][0]) for x in n.values() if x['role'] == 'pageserver')")
publishers=$(pgrep -P "$pageservers" -f ' publisher$') && kill -STOP $publishers || exit 2
tm store-faults --clear >/dev/null 2>&1 && rm "$(st "s['store']['dir']")/lake/$list"; removed=$?
timeout 35 "$BIN" verify --dir "$DIR/c"; verified=$?; served=$(held_back_list)
kill -CONT $publishers
[ "$removed $served" = "0 $list" ] && [ $verified != 124 ] || exit 2
[ $verified != 0 ] || bad "verify passes, and the catalog serves the missing $list"
exit $FAILED

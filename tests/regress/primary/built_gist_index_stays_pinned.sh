#!/bin/bash
# Bug: B170
# State: mended
# CI: no
# Promised: --primary-cache bounds the primary's disk. An index is pinned only "while it is built".
# On 15, a GiST index of points stays pinned after its build, until the next failover. Control: the same index, built with buffering.
. "$(dirname "$0")/../lib.sh"
up --primary-cache 16MB
cached_mb() { curl -s -H "Authorization: Bearer $(st "s['admin_token']")" "$(st "[x['metrics_url'] for x in n.values() if x['state']=='leading'][0]")" |
    awk '$1 == "tidemark_primary_cache_bytes" { print int($2 / 1048576) }'; }
settled_mb() { for _ in {1..15}; do q "$OLTP" -c CHECKPOINT; sleep 1; mb=$(cached_mb); [ "$mb" -le 24 ] && break; done; echo "$mb"; }
q "$OLTP" -c "CREATE TABLE truck AS SELECT point(random(), random()) AS place FROM generate_series(1, 800000)" || exit 2
q "$OLTP" -c "CREATE INDEX ON truck USING gist (place) WITH (buffering = on)" || exit 2
mb=$(settled_mb); echo "control: $mb MB"; [ "$mb" -le 24 ] || exit 2
q "$OLTP" -c "CREATE INDEX ON truck USING gist (place)" || exit 2
mb=$(settled_mb); [ "$mb" -le 24 ] || bad "15 s after the build, with nothing running, a cache of 16 MB holds $mb MB"
exit $FAILED

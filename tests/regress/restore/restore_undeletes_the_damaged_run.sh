#!/bin/bash
# Bug: B188
# State: mended
# CI: no
# The runbook: if no version of a run of log is whole, "delete it". In a versioned bucket `restore` takes that deletion back, and fails on the run.
# Control: the same in a local bucket.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/versioned.inc"
versioned
prepare() { rm -rf "$DIR/c"; up "$@"
    q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && tm checkpoint >/dev/null 2>&1 && q "$OLTP" -c "SELECT txid_current()" >/dev/null && tm down 2>/dev/null || exit 2
    rm -r "$DIR/c/nodes"; }
prepare; RUNS=("$DIR"/c/bucket/log/*.zst); rm "${RUNS[-1]}"; tm restore >/dev/null 2>&1 || exit 2
prepare --store s3://lake/main
boto "
key = keys('main/log/')[-1]; it = s.get_object(Bucket='lake', Key=key)
s.put_object(Bucket='lake', Key=key, Body=it['Body'].read()[:-1]); s.delete_object(Bucket='lake', Key=key, VersionId=it['VersionId'])" || exit 2
tm restore 2>&1 | grep -q damaged || exit 2
boto "time.sleep(1); s.delete_object(Bucket='lake', Key=keys('main/log/')[-1])" || exit 2
tm restore --accept-losses >/dev/null 2>"$DIR/err" || bad "no restore is possible: $(tail -1 "$DIR/err")"
exit $FAILED

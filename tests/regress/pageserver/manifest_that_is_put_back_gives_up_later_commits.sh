#!/bin/bash
# Bug: L73
# State: mended
# A stray deletion hides pages/ and log/ of a versioned bucket, and the disks are gone. `restore` asks for the manifest's last version.
# If that is put back by a copy, as Amazon advises, the log beyond it is not undeleted. Control: its delete marker is removed.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/versioned.inc"
versioned
# Sets ROWS to what is left of 100.
run() {
    rm -rf "$DIR/c"; up --store "s3://lake/$1"
    q "$OLTP" -c "CREATE TABLE t AS SELECT 1 a" && tm checkpoint >/dev/null 2>&1 || exit 2
    q "$OLTP" -c "INSERT INTO t SELECT generate_series(2, 100)" && tm down 2>/dev/null || exit 2
    rm -r "$DIR/c/nodes"
    boto "
remove('$1/log/'); remove('$1/pages/'); time.sleep(2)
key = '$1/pages/0/manifest'; it = s.list_object_versions(Bucket='lake', Prefix=key)
if '$1' == 'unmarked': s.delete_object(Bucket='lake', Key=key, VersionId=it['DeleteMarkers'][0]['VersionId'])
else: s.copy_object(Bucket='lake', Key=key, CopySource=dict(Bucket='lake', Key=key, VersionId=it['Versions'][0]['VersionId']))" || exit 2
    ROWS=refused; tm restore >/dev/null || return 0
    up; ROWS=$(q "$OLTP" -c "SELECT count(*) FROM t"); tm down --now 2>/dev/null
}
run unmarked; echo "with the marker removed: $ROWS rows"; [ "$ROWS" = 100 ] || exit 2
run copied; echo "with the version copied: $ROWS rows"
[[ $ROWS = 100 || $ROWS = refused ]] || bad "restore succeeded with $ROWS rows of 100, though the bucket's versions have all"
exit $FAILED

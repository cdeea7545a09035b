#!/bin/bash
# Bug: L23
# State: mended
# "Two histories never mix." Another history's bucket takes the place of an outside one just before the last write of `restore`.
# Right: it does not get the record, which would end its epoch.
. "$(dirname "$0")/../lib.sh"
s3; up --replicas 1 --primaries 1 --query-nodes 0 --store s3://bucket/ours
tm down 2>/dev/null && rm -r "$DIR/c/nodes" || exit 2
echo "ours other" >"$S3/log-goes-elsewhere"; tm restore >/dev/null 2>&1
grep -q " other/epochs/restores" "$S3/requests" || exit 2
# A record of a restore names its safekeepers.
! grep -qs safekeeper "$S3/objects/other%2Fepochs%2Frestores" || bad "the other history was given the record"
rm "$S3/log-goes-elsewhere"; tm restore >/dev/null 2>&1 && grep -q safekeeper "$S3/objects/ours%2Fepochs%2Frestores" || bad "the restore cannot be run again"
exit $FAILED

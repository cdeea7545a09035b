#!/bin/bash
# "Two histories never mix." Another history's bucket takes the place of an outside one just before the last write of `restore`.
# Right: it does not get the record, which would end its epoch.
. "$(dirname "$0")/../lib.sh"
s3; up --replicas 1 --primaries 1 --query-nodes 0 --store s3://bucket/ours
tm down 2>/dev/null && rm -r "$DIR/c/nodes" || exit 2
echo "ours other" >"$S3/log-goes-elsewhere"; tm restore >/dev/null 2>&1
! grep " 200 .* other/epochs/restores" "$S3/requests" || bad "the other history was given the record"
exit $FAILED

#!/bin/bash
# Bug: B750
# State: mended
# Promised (docs/deploying.md): a spare "replaces a node of its role", and `checkpoint` and `backup` work on a deployment.
# What happens: a spare has replaced one replica, and then the other is lost too. The spare serves and uploads, but a `backup` or `checkpoint` that takes
# over 15 s ends with "no other node can do its part", and `reshard` says that the cluster does not run. The control: the same backup with one replica still up.
. "$(dirname "$0")/../lib.sh"
# shellcheck source=../lib/machines.bash
. "$HERE/lib/machines.bash"
s3; TOP="options = ['--store', 's3://b/main']
    replace_after = '10s'
    spares = { '127.0.0.5' = ['pageserver-101'] }"
found 2:gateway-1,primary-1,safekeeper-1,pageserver-1,query-1 3:primary-2,safekeeper-2 4:safekeeper-3,pageserver-2
q "$OLTP" -c "CREATE TABLE t (n int)" || exit 2
SIGNAL=-KILL stop pageserver-2@4
for _ in {1..60}; do tm status | grep -q "pageserver-101, serving" && break; sleep 1; done; until_up pageserver-101 || exit 2
# The store asks to slow down for 20 s, which a backup is promised to wait out.
slow_backup() { echo "20 ^main/$1" >"$S3/throttle"; q "$OLTP" -c "INSERT INTO t VALUES (1)" || exit 2; within 100 backup "$DIR/backup"; }
slow_backup 'pages/0/[0-9s]' || exit 2
SIGNAL=-KILL stop pageserver-1@2
within 60 checkpoint && [ "$(q "$OLAP" -c "SELECT count(*) FROM t")" = 1 ] || exit 2
slow_backup 'pages/0/[s0-9]' || bad "the backup has failed, though the spare serves the shard"
exit $FAILED

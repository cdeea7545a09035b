#!/bin/bash
# Bug: L703
# State: mended
# Promised (docs/restore.md): "If a safekeeper is left, its WAL is copied to the bucket first", and only safekeepers that neither the file nor the bucket knows are overlooked (L31).
# What happens: while the store fails, a spare replaces a lost safekeeper. Then the two other machines are lost. The spare runs, has every commit, and is
# in the file, but `restore`, rightly told that the three old disks are destroyed, never asks it: it exits 0 without those commits.
# The control: the bucket has heard of the spare.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/machines.bash"
s3
for case in heard missed; do
    also_stop; TOP="options = ['--store', 's3://b/$case']
        replace_after = '10s'
        spares = { '127.0.0.5' = ['safekeeper-4'] }"
    layout=("2:gateway-1,primary-1,safekeeper-1,pageserver-1,query-1" "3:primary-2,safekeeper-2,pageserver-2" "4:safekeeper-3")
    found "${layout[@]}"
    q "$OLTP" -c "CREATE TABLE t AS SELECT 0 n" && tm checkpoint >/dev/null || exit 2
    [ $case = heard ] || echo InternalError >"$S3/refuses"
    SIGNAL=-KILL stop safekeeper-3@4
    for _ in {1..60}; do tm safekeepers list | grep -q "safekeeper-4 *voting" && break; sleep 1; done; sleep 3
    echo InternalError >"$S3/refuses"
    for n in {1..20}; do q "$OLTP" -c "INSERT INTO t VALUES ($n)" || exit 2; done; sleep 1
    tm safekeepers list | grep "safekeeper-4 *voting" || exit 2
    SIGNAL=-KILL stop gateway-1@2 primary-1@2 safekeeper-1@2 pageserver-1@2 query-1@2 primary-2@3 safekeeper-2@3 pageserver-2@3; sleep 1
    rm -rf "$DIR"/m[234]/*/* "$S3/refuses"
    tm restore --config "$DIR/m2/primary-1.toml" --destroyed safekeeper-1,safekeeper-2,safekeeper-3 2>"$DIR/said" || { cat "$DIR/said"; [ $case = missed ] && grep -q safekeeper-4 "$DIR/said" && exit 0; exit 2; }
    cat "$DIR/said"; also_stop
    TOP="$(grep -oE '(epoch|shards) = [0-9]+' "$DIR/said")
        $TOP"; prepare "${layout[@]}" && install || exit 2
    for _ in {1..60}; do rows=$(timeout 5 psql -XAt "$OLTP" -c "SELECT count(*) FROM t" 2>/dev/null) && break; sleep 0.5; done
    case $case:$rows in *:21) ;; missed:[0-9]*) bad "$rows rows of 21 are left, though the spare had them all" ;; *) exit 2 ;; esac
done
exit $FAILED

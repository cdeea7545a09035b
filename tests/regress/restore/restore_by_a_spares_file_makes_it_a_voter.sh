#!/bin/bash
# Bug: B751
# State: mended
# Promised (docs/restore.md): `restore --config` takes "any node's configuration". And (docs/promises.md) writes resume within 10 s when one of three zones is lost.
# What happens: a spare safekeeper's own file has it among the members, so the restored cluster has four voters, two of them in one zone, and no spare.
# Losing that zone then stops all commits. The control: the same restore with a primary's file.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/machines.bash"
s3
for file in m2/primary-1 m5/safekeeper-4; do
    also_stop; TOP="options = ['--store', 's3://b/${file#*/}']
        spares = { '127.0.0.5' = ['safekeeper-4'] }
        zones = { a = ['127.0.0.2'], b = ['127.0.0.3', '127.0.0.5'], c = ['127.0.0.4'] }"
    layout=("2:gateway-1,primary-1,safekeeper-1,pageserver-1,query-1" "3:gateway-2,primary-2,safekeeper-2" "4:primary-3,safekeeper-3,pageserver-2")
    found "${layout[@]}"
    q "$OLTP" -c "CREATE TABLE t AS SELECT 1 n" && tm checkpoint >/dev/null || exit 2
    also_stop; rm -r "$DIR"/m*/safekeeper-[123]/*; start safekeeper-1@2 safekeeper-2@3 safekeeper-3@4; sleep 2
    tm restore --config "$DIR/$file.toml" 2>"$DIR/said" || { cat "$DIR/said"; [ $file = m5/safekeeper-4 ] && grep -q spare "$DIR/said" && exit 0; exit 2; }
    grep "^Restored" "$DIR/said"; also_stop
    TOP="$(grep -oE '(epoch|shards) = [0-9]+' "$DIR/said")
        $TOP"; prepare "${layout[@]}" && install || exit 2
    for _ in {1..60}; do timeout 5 psql -Xq "$OLTP" -c "INSERT INTO t VALUES (2)" 2>/dev/null && break; sleep 0.5; done; sleep 3
    tm safekeepers list
    SIGNAL=-KILL stop gateway-2@3 primary-2@3 safekeeper-2@3 safekeeper-4@5; sleep 2
    end=$((SECONDS + 30)); until timeout 5 psql -Xq "$OLTP" -c "INSERT INTO t VALUES (3)" 2>/dev/null; do
        [ $SECONDS -lt $end ] && continue
        [ $file = m2/primary-1 ] && exit 2
        bad "after a restore with $file.toml, nothing commits for 30 s without zone b"; break
    done
done
exit $FAILED

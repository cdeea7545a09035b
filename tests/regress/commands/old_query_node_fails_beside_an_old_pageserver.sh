#!/bin/bash
# shellcheck disable=SC2034,SC2054
# Bug: B763
# State: open
# Needs: release e56d42f9
# Promised (crates/tidemark/LIMITS.md): an upgrade by hand restarts "one pageserver of each shard", the primaries, and only then the rest.
# CHANGELOG.md says that an old query node loses `latest` "once a shard has no old pageserver left".
# What happens: the upgraded pageserver goes on publishing, in a format that the old query nodes cannot read. From that step on, a table that gets a large
# change is refused with 57P03 until they are upgraded, although an old pageserver is up. The control: the same change before that step.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/machines.bash"
NEW=$BIN; BIN=${OLD:?}; s3; TOP="options = ['--store', 's3://b/main']"
layout=(2:gateway-1,primary-1,safekeeper-1,pageserver-1,query-1 3:primary-2,safekeeper-2 4:safekeeper-3,pageserver-2)
found "${layout[@]}"
q "$OLTP" -c "CREATE TABLE t AS SELECT n, 0 v, md5(n::text) pad FROM generate_series(1, 100000) n" || exit 2
# Updates a tenth of the table three times a second for 20 s, and then leaves `latest` 40 s to catch up.
is_fresh_after_writes() { local end=$((SECONDS + 20))
    while [ $SECONDS -lt $end ]; do q "$OLTP" -c "UPDATE t SET v = v + 1 WHERE n % 10 = $((RANDOM % 10))" || exit 2; sleep 0.3; done
    q "$OLTP" -c "UPDATE t SET v = v + 1" || exit 2; end=$((SECONDS + 40))
    until [ "$(q "$OLAP" -c "SELECT sum(v) FROM t")" = "$(q "$OLTP" -c "SELECT sum(v) FROM t")" ]; do [ $SECONDS -lt $end ] || return 1; sleep 2; done; }
is_fresh_after_writes || exit 2
uploader=pageserver-1@2; grep -q "uploading for shard" "$DIR/$uploader.log" || uploader=pageserver-2@4
BIN=$NEW; prepare "${layout[@]}" && install && restart safekeeper-1@2 safekeeper-2@3 safekeeper-3@4 || exit 2
stop $uploader; start $uploader; until_up "${uploader%@*}" || exit 2
is_fresh_after_writes && is_fresh_after_writes || { tm status | grep -v ://; bad "the old query node has refused latest for 40 s, though an old pageserver is up"; }
exit $FAILED

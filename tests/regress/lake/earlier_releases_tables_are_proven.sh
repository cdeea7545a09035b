#!/bin/bash
# Bug: W112 W131 W137
# State: mended
# Promised: a query sees exactly the committed rows at any position, also after an upgrade, and SERIALIZABLE reads only at a safe one.
# In the stored cluster of 2422e60 three tables have rows that are not theirs. One is kept, one was truncated since, and one dropped.
# They are read before the publisher has done anything, after it was killed half-way, and when it is done. A sound table keeps its files.
. "$(dirname "$0")/../lib.sh"
mkdir -m 711 "$DIR/c" && tar -C "$DIR/c" -xf "$(dirname "$0")/stored_by_2422e60/cluster.tar.xz" || exit 2
sed -i "s|CLUSTER|$DIR/c|" "$DIR/c/cluster.toml"
hold() { for node in "$DIR"/c/nodes/pageserver-{1..4}; do mkdir -p "$node"; echo "$1" >"$node/hold-transcoder"; done; }
expect() { [ "$2" = "$3" ] || bad "$when: $1 gives \"$2\", and not \"$3\""; }
ask() { q "$OLAP" -c "SET tidemark.max_wait = '2min'" -c "SET tidemark.fallback = off" -c "SET tidemark.read_at = '$1'" -c "${@:2}" 2>&1; }
catalog() { curl -s -o "$DIR/answer" -w '%{http_code}' -H "Authorization: Bearer $(st "s['catalog_token']")" \
    "$(st "s['catalog_url']")/v1/5/namespaces/public/tables/$1"; }
serializable() { ask "$1" '\set VERBOSITY sqlstate' -c "BEGIN ISOLATION LEVEL SERIALIZABLE" -c "SELECT count(*) FROM kept"; }
stored_rows() { catalog "$1" >/dev/null; grep -oE '"total-records":"[0-9]+' "$DIR/answer" | head -n 1 | grep -oE '[0-9]+'; }
check() { when=$1
    for choice in latest available; do
        expect "$choice" "$(ask $choice "SELECT (SELECT count(*) FROM kept), (SELECT count(*) FROM truncated)")" "1|2"
        expect "the sound table" "$(ask $choice "SELECT * FROM sound ORDER BY id" | md5sum)" "$(q "$OLTP" -c "SELECT * FROM sound ORDER BY id" | md5sum)"
    done
    expect "a plain table" "$(ask latest "SELECT count(*) FROM plain")" 902
    expect "the past" "$(ask "$at" "SELECT (SELECT count(*) FROM kept), (SELECT count(*) FROM truncated), (SELECT count(*) FROM dropped)")" "1|0|0"
    expect "the sound table's past" "$(ask "$at" "SELECT count(*), count(*) FILTER (WHERE id = 3) FROM sound")" "902|1"
    expect "SERIALIZABLE in the past" "$(serializable "$at")" "ERROR:  40001"
    for choice in latest available; do expect "SERIALIZABLE at $choice" "$(serializable $choice)" 1; done; }

tm restore >"$DIR/said" 2>&1 || { cat "$DIR/said"; exit 2; }
hold ""; up
at=$(q "$OLTP" -c "SELECT position FROM earlier") || exit 2
check "before the first cut"
expect "the catalog" "$(catalog kept)" 503

# A cut has the others proven, and writes this one's section again.
hold "$(q "$OLTP" -c "SELECT 'kept'::regclass::oid")"; end=$((SECONDS + 120))
until [ "$(catalog plain)" = 200 ] || [ $SECONDS -ge $end ]; do sleep 0.5; done
expect "the catalog for a proven table" "$(catalog plain)" 200
tm down --now >/dev/null 2>&1; up
check "after a crash"
expect "the catalog" "$(catalog kept)" 503

rm "$DIR"/c/nodes/*/hold-transcoder; now=$(tm checkpoint 2>/dev/null) || bad "checkpoint fails"
check "at the end"
expect "SERIALIZABLE after the upgrade" "$(serializable "$now")" 1
expect "the catalog" "$(stored_rows kept)" 1
expect "a sound table's files, with their deleted rows," "$(stored_rows plain)" 1002
expect "the log" "$(grep -h 'an earlier release published' "$DIR"/c/logs/* | grep -cE "sound|plain")" 0
tm verify >"$DIR/said" 2>&1 || bad "verify: $(tail -n 1 "$DIR/said")"
exit $FAILED

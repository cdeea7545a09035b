#!/bin/bash
# Bug: C56
# State: mended
# CI: no
# A safekeeper's name is never used twice (P130). "replace --with" takes one that the cluster has had, at another address. The
# running nodes go to its old address, so the command waits for ever "for a primary to send the log". "remove" refuses to end that.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/machines.bash"
REST="2:gateway-1,primary-1,store-1,pageserver-1,query-1 4:safekeeper-1 5:safekeeper-2"
replace() { prepare $REST "$3:$2" >"$DIR/out" || return; install; sleep 1
    within 30 safekeepers replace "$1" --with "$2=127.0.0.$3:7406" --config "$DIR/m$3/$2.toml" >"$DIR/out" 2>&1; }
found $REST 6:safekeeper-3
replace safekeeper-3 safekeeper-4 7 || { echo "control: $(cat "$DIR/out")"; exit 2; }; stop safekeeper-3@6
replace safekeeper-4 safekeeper-3 8
[ $? != 124 ] || bad "neither refused nor done after 30 s: $(tail -n 1 "$DIR/out") remove: $(within 20 safekeepers remove safekeeper-3 --config "$DIR/m8/safekeeper-3.toml" 2>&1 | tail -n 1)"
exit $FAILED

#!/bin/bash
# Bug: C56
# State: mended
# CI: no
# C56. A safekeeper's name is never used twice (P130). As used_name_of_a_safekeeper_is_taken.sh, but `deploy prepare` has no memory of the name.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/machines.bash"
REST="2:gateway-1,primary-1,store-1,pageserver-1 4:safekeeper-1 5:safekeeper-2"
replace() { rm "$DIR/c/applied.json"; prepare $REST "$3:$2" || exit 2; install; sleep 1
    within 30 safekeepers replace "$1" --with "$2=127.0.0.$3:7406" --config "$DIR/m$3/$2.toml" >"$DIR/out" 2>&1; }
found $REST 6:safekeeper-3
replace safekeeper-3 safekeeper-4 7 || { echo "control: $(cat "$DIR/out")"; exit 2; }; stop safekeeper-3@6
replace safekeeper-4 safekeeper-3 8 || grep "use a new name" "$DIR/out" || bad "neither refused nor done: $(tail -n 1 "$DIR/out")"
exit $FAILED

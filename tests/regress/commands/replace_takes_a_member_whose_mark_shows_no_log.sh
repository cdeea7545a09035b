#!/bin/bash
# Bug: B191
# State: mended
# CI: no
# B191. As replace_brings_back_the_safekeeper_that_was_replaced.sh, but the one that was thrown out has since promised a term whose leader it has never followed.
# Here it does so after a reboot.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/nodes.inc"
up --query-nodes 0; memory=$(imprint safekeeper-1) || exit 2
tm node stop safekeeper-1 2>/dev/null && tm store-faults --stall >/dev/null 2>&1 || exit 2
"$BIN" --dir "$DIR/c" safekeepers replace safekeeper-1 >/dev/null 2>"$DIR/said" & replace=$!
until grep -qs "safekeeper-2, safekeeper-3, safekeeper-4\.$" "$DIR/said"; do kill -0 $replace || exit 2; sleep 0.1; done; sleep 1
kill $replace; wait $replace; tm store-faults --clear >/dev/null 2>&1 && tm handover >/dev/null 2>&1 || exit 2
LOG=$DIR/c/logs/safekeeper-1.log; : >"$LOG"; rm "$memory"; launch safekeeper-1
end=$((SECONDS + 30)); until grep -q "Voting in term" "$LOG"; do [ $SECONDS -lt $end ] && sleep 0.2 || exit 2; done; sleep 1
members=$(timeout 60 "$BIN" --dir "$DIR/c" safekeepers replace safekeeper-2 2>"$DIR/said")
[ "$members" = "safekeeper-3, safekeeper-4, safekeeper-5" ] || bad "${members:-$(tail -n 1 "$DIR/said")}"
exit $FAILED

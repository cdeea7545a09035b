#!/bin/bash
. "$(dirname "$0")/../lib.sh"
# What is left of U10. docs/promises.md: "Memory and disk stay bounded". Each term stays in every safekeeper's control file, and in the
# messages of each election, also when its log is long gone. That ends only at 100,000 terms.
up --query-nodes 0
size() { tm checkpoint >/dev/null 2>&1 && find "$DIR" -path '*safekeeper-1*' -name control -printf '%s\n' | grep .; }
terms() { for _ in $(seq "$1"); do tm handover >/dev/null 2>&1 || exit 2; done; }
terms 2; before=$(size) || exit 2
terms 12; after=$(size) || exit 2
[ $((after - before)) -lt 60 ] || bad "12 terms have grown a safekeeper's control file from $before to $after bytes"
exit $FAILED

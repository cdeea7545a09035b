#!/bin/bash
# Bug: W708
# State: mended
# Needs: release 6473b158
# Promised: a cluster can always boot (P50). Of a `tidemark.` setting that does not exist, "logins are warned" (CHANGELOG.md).
# What happens: the last release took `up --set tidemark.timelimit=5s`. Now every primary ends as it starts, so `up` fails, and no option removes the name.
# The control: the same upgrade with the right name.
. "$(dirname "$0")/../lib.sh"
NEW=$BIN
try() { BIN=${OLD:?}; tm down --now >/dev/null 2>&1; rm -rf "$DIR/c"; up --set "$1=5s"; tm down >/dev/null 2>&1 || exit 2
    BIN=$NEW; tm up --detach >/dev/null && q "$OLTP" -c "SELECT" >/dev/null; }
try tidemark.time_limit || exit 2
try tidemark.timelimit || bad "the upgraded cluster does not start"
exit $FAILED

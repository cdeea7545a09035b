#!/bin/bash
# Bug: B205
# State: mended
# Needs: release 2422e60
# Promised: `restart` keeps sessions, and is how a running cluster is upgraded (P155, P214; limits.md, "Failovers").
# Happens: in an upgrade from $OLD (2422e60), the old leader has no pageserver left when its turn comes. It cannot drain, and ends its
# term as in a failure. Idle sessions that only ran SELECT 1 get 08007. Control: a second `restart`, of this release.
. "$(dirname "$0")/../lib.sh"
[ -x "${OLD:-}" ] || { echo "set OLD to the program of 2422e60"; exit 2; }
NEW=$BIN BIN=$OLD; up; BIN=$NEW
across() { q "$OLTP" -v VERBOSITY=verbose -c "SELECT 1" -c "\\! '$BIN' restart --dir '$DIR/c' 2>/dev/null && echo restarted" -c "SELECT 2" 2>&1 | tr '\n' ' '; }
got=$(across); [[ $got == "1 restarted "* && $(across) == "1 restarted 2 " ]] || exit 2
[ "$got" = "1 restarted 2 " ] || { bad "$got"; grep -h "is over" "$DIR"/c/logs/primary-*.log; }
exit $FAILED

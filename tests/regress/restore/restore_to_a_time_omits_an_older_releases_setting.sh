#!/bin/bash
# Bug: L70
# State: mended
# L33 rest. `restore --to` a time has all that took effect before it. In an older release's log it omits an ALTER SYSTEM that no commit
# follows. That record has no stamp, so it may also refuse, and give the positions with the setting and without.
# Control: a commit follows.
. "$(dirname "$0")/../lib.sh"; . "$HERE/lib/stored.sh"
also_stop() { "$BIN" down --now --dir "$DIR/copy"; }
now() { sleep 1; date -u +%FT%T.%3NZ; sleep 1; q "$OLTP" -c "INSERT INTO t VALUES (1)"; }
by_a6a0212() { { q "$OLTP" -c "SHOW work_mem" -c "CREATE TABLE t (n int)" -c "ALTER SYSTEM SET work_mem = '77MB'" && now && now; } >"$DIR/c/noted/values"; }
stored by_a6a0212; { read -r usual; read -r first; read -r second; } <"$DIR/c/noted/values" || exit 2
up; tm checkpoint >/dev/null 2>&1
at() { tm restore --to "$1" --into "$DIR/copy" --port $((${PORT:-7400} + 100)) >&2 && q "$("$BIN" up --detach --dir "$DIR/copy" 2>/dev/null)" -c "SHOW work_mem"; also_stop 2>/dev/null; rm -rf "$DIR/copy"; }
[ "$(at "$second")" = 77MB ] || exit 2
got=$(at "$first" 2>"$DIR/said")
if [[ -z $got && $(<"$DIR/said") =~ "give --to "([0-9A-F/]+)" for the same rows with that setting, or "([0-9A-F/]+) ]]; then
    with=${BASH_REMATCH[1]} without=${BASH_REMATCH[2]}; got=$(at "$with")
    [ "$(at "$without")" = "$usual" ] || bad "$without does not have the earlier setting"
fi
[ "$got" = 77MB ] || bad "work_mem had been 77MB for a second, and the copy has: $got"
exit $FAILED

#!/bin/bash
# Bug: C9
# State: mended
# CI: no
. "$(dirname "$0")/../lib.sh"
# "A cluster can always boot, and its operator can always get in." ALTER SYSTEM's file is in the log, so it cannot be edited
# as on a stock server. 1: tidemark.process_memory_limit = 8 (meant as GB) lets PostgreSQL start, but no login, for good.
# 2: the fallback for settings that PostgreSQL cannot start with is skipped if the file is not UTF-8, so no primary ever boots.
# Right: the setting is refused, or left out. CONTROL=1 stores 8GB, and an ASCII text.
gets_in() { local end=$((SECONDS + 30))
    timeout 20 "$BIN" handover --dir "$DIR/c" >/dev/null 2>&1
    until answer=$(PGCONNECT_TIMEOUT=10 psql -XqAt "$OLTP" -c "SELECT 1" 2>&1) || [ $SECONDS -gt $end ]; do sleep 1; done
    [ "$answer" = 1 ] && { echo "$1: the superuser gets in"; return; }
    echo "$1: $(head -n 1 <<<"$answer")"
    tm down --now >/dev/null 2>&1
    if timeout 30 "$BIN" up --detach --dir "$DIR/c" --set "$2" >/dev/null 2>&1 && psql -XqAt "$OLTP" -c "SELECT" >/dev/null 2>&1
    then echo "$1: up --set $2 lets the superuser in"; else bad "nobody gets in, also not after down and up --set $2"; fi; }

up
psql -Xq "$OLTP" -c "ALTER SYSTEM SET tidemark.process_memory_limit = '8${CONTROL:+GB}'"
gets_in 1 tidemark.process_memory_limit=8GB

tm down --now >/dev/null 2>&1; rm -rf "$DIR/c"; up
q "$OLTP" -c "CREATE DATABASE old ENCODING LATIN1 LOCALE 'C' TEMPLATE template0" || exit 2
psql -Xq "${OLTP%/*}/old" -c "ALTER SYSTEM SET log_line_prefix = E'Z$([ -n "${CONTROL:-}" ] && echo u || echo '\xfc')rich %m '"
psql -Xq "$OLTP" -c "ALTER SYSTEM SET max_files_per_process = 64"    # too few to start with, as huge_pages = on is on most machines
gets_in 2 max_files_per_process=1000
exit $FAILED

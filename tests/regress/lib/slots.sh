# shellcheck shell=bash
# Sourced after lib.sh, by the scripts of the change stream. PG is the version.
. "$HERE/lib/nodes.inc"
small_up() { up --postgres "${PG:-15}" --pageserver-memory 2GB --query-memory 1GB --primary-cache 64MB --set max_connections=100 "$@"
    use_servers_programs; }
sql() { local it all=(); for it; do all+=(-c "$it"); done; q "$OLTP" "${all[@]}"; }
must() { sql "$@" >/dev/null || exit 2; }
slot() { must "SELECT pg_create_logical_replication_slot('$1', '${2:-test_decoding}')"; }
drop_slots() { eventually "the slots are free" 0 sql "SELECT count(*) FROM pg_replication_slots WHERE active"
    must "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"; }
# The values of the first column that a slot has to give, and with `take` gives.
rows_in() { sed -n 's/^table public\.[a-z]*: INSERT: n.integer.:\([-0-9]*\).*/\1/p' | xargs; }
peek() { sql "SELECT data FROM pg_logical_slot_peek_changes('$1', NULL, NULL)" | rows_in; }
take() { sql "SELECT data FROM pg_logical_slot_get_changes('$1', NULL, NULL)" | rows_in; }
leader() { st "max((x.get('term') or 0, k) for k, x in n.items() if x['state'] == 'leading')[1]"; }
failover() { local old; old=$(leader); crash "$old"; ask_within 120 "SELECT 1" >/dev/null || exit 2; WAIT=120 start "$old"; }
# expect WHAT WANTED COMMAND...
expect() { local got; got=$("${@:3}" 2>&1); [ "$got" = "$2" ] && echo "ok: $1" || bad "$1: '${got:0:400}', not '${2:0:200}'"; }
eventually() { local end=$((SECONDS + 120)); until [ "$("${@:3}" 2>&1)" = "$2" ] || [ $SECONDS -gt $end ]; do sleep 0.1; done; expect "$@"; }
# fails WHAT PATTERN COMMAND...
fails() { local got; ! got=$("${@:3}" 2>&1) && [[ $got == *$2* ]] && echo "ok: $1" || bad "$1: '${got:0:400}' is no error with '$2'"; }
# A session that stays, on a descriptor. `tell` returns when the statement has run.
session() { rm -f "$DIR/in$1"; mkfifo "$DIR/in$1"; psql -XqAt "${2:-$OLTP}" <"$DIR/in$1" >"$DIR/out$1" 2>&1 5>&- 6>&- 7>&- & eval "exec $1>\"\$DIR/in$1\""; }
tell() { local mark=$RANDOM$RANDOM end=$((SECONDS + 120)); printf '%s;\n\\echo %s\n' "$2" $mark >&"$1"
    until grep -q $mark "$DIR/out$1"; do [ $SECONDS -lt $end ] && sleep 0.02 || exit 2; done; }
# A place at which a slot can restart. PostgreSQL logs one when a slot is made, but making it would wait for the open transactions.
restart_point() { must CHECKPOINT; }

#!/bin/bash
# Bug: W708
# State: mended
# Promised (docs/sql.md): with `tidemark.offload`, a query node computes the query of `CREATE TABLE AS` "as your role and with your settings", and
# `SET tidemark.read_at = '0/5A3C1D8'` reads "exactly that position". What happens: the transaction endpoint takes that SET with no error or notice, SHOW confirms it,
# and every query reads the present, an offloaded one too. So a table that is made to rescue deleted rows lacks just those. The controls are the analytic endpoint,
# which reads the past, and a read replica, which refuses the SET. Either behaviour passes, and so does a warning.
. "$(dirname "$0")/../lib.sh"
up --read-replicas 1
q "$OLTP" -c "CREATE TABLE parcel AS SELECT generate_series(1, 10) n" && BEFORE=$(q "$OLTP" -c "SELECT pg_current_wal_lsn()") && q "$OLTP" -c "DELETE FROM parcel WHERE n > 5" || exit 2
ask() { local name=$1 url=$2 answer; shift 2
    answer=$(q "$url" -c "SET tidemark.read_at = '$BEFORE'" "$@" -c "SELECT count(*) FROM ${TABLE:-parcel}" 2>&1)
    if [[ $answer == 10 || $answer == *ERROR* || $answer == *WARNING* || $answer == *NOTICE*read_at* ]]; then echo "$name: ${answer%%$'\n'*}"
    else bad "$name: $answer rows at $BEFORE, where there were 10, and no message"; fi; }
ask "analytic endpoint" "$OLAP"
ask "read replica" "$(st "s['replica_url']")"
[ $FAILED = 0 ] || exit 2
ask "transaction endpoint" "$OLTP"
TABLE=rescued ask "offloaded" "$OLTP" -c "SET tidemark.offload = on" -c "CREATE TABLE rescued AS SELECT * FROM parcel"
exit $FAILED

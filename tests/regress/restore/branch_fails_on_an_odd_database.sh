#!/bin/bash
# Bug: B832
# State: open
# Cases: HOW=prepared, HOW=encoding
# Promised (docs/branches.md): `branch create` gives a cluster with its parent's data. Only a prepared transaction that has changed a role or a mapping is said to be in the way.
# What happens: the seal fails on a database that has no user mapping at all: one whose name is no UTF-8 and which has any prepared transaction, or one in MULE_INTERNAL.
# The control: the same cluster, just before.
. "$(dirname "$0")/../lib.sh"
# shellcheck disable=SC2317
also_stop() { "$BIN" down --now --dir "$DIR/b"; }
branches() { tm branch create b --into "$DIR/b" --port $((${PORT:-7400} + 100)) >/dev/null && tm branch delete b; }
up --query-nodes 0 --set max_prepared_transactions=5
q "$OLTP" -c "CREATE DATABASE latin ENCODING 'LATIN1' LOCALE 'C' TEMPLATE template0" && PGCLIENTENCODING=UTF8 q "${OLTP%/*}/latin" -c 'CREATE DATABASE "é"' && branches || exit 2
case ${HOW:-prepared} in
    prepared) q "${OLTP%/*}/%E9" -c "BEGIN; CREATE TABLE t (); PREPARE TRANSACTION 'p'" ;;
    encoding) q "$OLTP" -c "CREATE DATABASE mule ENCODING 'MULE_INTERNAL' LOCALE 'C' TEMPLATE template0" ;;
esac || exit 2
branches || bad "no branch can be made"
exit "$FAILED"

#!/bin/bash
# Bug: B235
# State: mended
# CI: no
# Promised: with a quorum and no fault, service goes on (P7). A new leader waits 66 s for a query node that the command itself has stopped,
# in each REVOKE, ALTER ROLE, ALTER SYSTEM or CREATE OR REPLACE VIEW, while the status says that all is well.
# CASE=port: `down`, and `up` on other ports. Control: on the same ports.
# CASE=reuse: a query node is removed, a new safekeeper gets its ports, and a handover follows. Control: before that safekeeper.
# Cases: CASE=port, CASE=reuse
. "$(dirname "$0")/../lib.sh"
withdraw() { timeout 20 psql -Xq "$OLTP" -c "GRANT SELECT ON t TO u" -c "REVOKE SELECT ON t FROM u"; }
quietly() { tm "$@" >"$DIR/said" 2>&1 || { cat "$DIR/said"; exit 2; }; }
up --query-nodes 2; role; q "$OLTP" -c "CREATE TABLE t (n int)" && withdraw || exit 2
if [ "${CASE:-port}" = port ]; then
    quietly down; up; withdraw || exit 2
    sleep 1; quietly down; PORT=$((${PORT:-7400} + 100)) up
else
    up --query-nodes 1; quietly handover; withdraw || exit 2
    up --query-nodes 2; withdraw || exit 2
    up --query-nodes 1; quietly safekeepers replace safekeeper-1; quietly handover
fi
withdraw || bad "REVOKE has waited for 20 s. Problems in the status: '$(problems)'"
exit $FAILED

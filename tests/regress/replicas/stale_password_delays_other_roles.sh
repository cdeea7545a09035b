#!/bin/bash
# Bug: B862
# State: mended
# Cases: URL=replica_url, URL=olap_url
# Promised (docs/security.md, P389): wrong passwords delay "that role's logins from that address".
# What happened: a role's password was changed. 300 of its clients keep trying the old one, and one a second logs in with the new one.
# The logins of another role then wait for over 6 s. The control: only the old one is tried.
. "$(dirname "$0")/../lib.sh"
up --postgres "${PG:-15}" --read-replicas 1 --set max_connections=1000
PYTHONPATH=$HERE/lib "$PY" "${0%.sh}.py" "$BIN" "$DIR/c"

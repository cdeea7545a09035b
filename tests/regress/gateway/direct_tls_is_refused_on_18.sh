#!/bin/bash
# Bug: B171
# State: mended
# CI: no
# Promised: the transaction endpoint is stock PostgreSQL but for the listed differences, on 18 too.
# 18 takes clients that begin with TLS (sslnegotiation=direct), and so does the primary's own port. The gateway does not, and no list says so.
. "$(dirname "$0")/../lib.sh"
up --postgres 18
PRIMARY=${OLTP%@*}@127.0.0.1:$(q "$OLTP" -c 'SHOW port')/postgres
connects() { "$PY" -c 'import psycopg, sys; psycopg.connect(sys.argv[1], sslmode="require", sslnegotiation=sys.argv[2], connect_timeout=20)' "$@" 2>"$DIR/err"; }
connects "$OLTP" postgres && connects "$PRIMARY" direct || { cat "$DIR/err"; exit 2; }
connects "$OLTP" direct || bad "expected a session, got: $(grep -m1 -o 'failed: SSL.*' "$DIR/err")"
exit $FAILED

"""libpq 18 sends a cancel under TLS, and takes it for failed unless the server closes TLS properly."""

import sys

import psycopg

with psycopg.connect(sys.argv[1], autocommit=True) as db:
    assert db.pgconn.ssl_in_use and psycopg.capabilities.has_cancel_safe()
    db.cancel_safe()

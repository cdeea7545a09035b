#!/bin/bash
# Bug: W156
# State: mended
# crates/olap/sql/LIMITS.md: a prepared statement's literals keep their time zone "until the search path or one of its tables changes".
# A temporary table does not count as one. So a job that goes through regions, and makes or empties its work table for each, gets the first region's midnight in all.
# psycopg prepares by itself after five runs. The control does not prepare.
. "$(dirname "$0")/../lib.sh"
up
"$PY" - "$OLTP" "$OLAP" <<'PYTHON'
import sys, psycopg
ZONES = ["UTC", "Europe/Paris", "Europe/Athens", "Asia/Dubai", "Asia/Kolkata", "Asia/Tokyo", "America/New_York", "America/Denver"]
def job(url, renew, **options):
    with psycopg.connect(url, autocommit=True, **options) as it:
        it.execute("CREATE TEMP TABLE work (at timestamptz)")
        for zone in ZONES:
            it.execute(f"SET TIME ZONE '{zone}'")
            for sql in renew: it.execute(sql)
            it.execute("INSERT INTO work VALUES ('2024-01-01 00:00'), ('2024-01-01 03:00+00')")
            last = it.execute("SELECT array_agg(at ORDER BY at)::text, count(*) FILTER (WHERE at >= '2024-01-01') FROM work").fetchall()
        return last
def differs(renew, **options):
    right = job(sys.argv[1], renew, **options)
    try: got = job(sys.argv[2], renew, **options)
    except psycopg.errors.FeatureNotSupported: return False
    if got != right: print(f"BAD: after {renew[0]}: PostgreSQL {right}, analysts {got}")
    return got != right
if differs(["TRUNCATE work"], prepare_threshold=None): sys.exit(2)
sys.exit(10 * any([differs(["TRUNCATE work"]), differs(["DISCARD TEMP", "CREATE TEMP TABLE work (at timestamptz)"])]))
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED

#!/bin/bash
# Bug: W173
# State: mended
# crates/olap/sql/LIMITS.md: "A prepared statement's literals are read under the time zone and `DateStyle` that it was prepared with", or it is refused.
# A prepared INSERT or UPDATE of a temporary table is neither: after a SET it stores another instant, or another day, than PostgreSQL does.
# psycopg prepares by itself after five runs. The control does not prepare.
. "$(dirname "$0")/../lib.sh"
up
"$PY" - "$OLTP" "$OLAP" <<'PYTHON'
import sys, psycopg
CASES = [("SET TIME ZONE 'Asia/Tokyo'", "INSERT INTO work (id, at) VALUES (9, '2024-01-01 00:00')"),
         ("SET TIME ZONE 'Asia/Tokyo'", "INSERT INTO work (id, at) SELECT 9, '2024-01-01 00:00'"),
         ("SET DateStyle = 'ISO, DMY'", "UPDATE work SET day = '01/02/2024'"),
         ("SET TIME ZONE 'Asia/Tokyo'", "INSERT INTO work (id, at) SELECT length(soundalike('x')), '2024-01-01 00:00'")]
# Only the row store can run this. What means the same under any zone must still be stored.
psycopg.connect(sys.argv[1], autocommit=True).execute("CREATE FUNCTION soundalike(text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'")
PLAIN = ("SET TIME ZONE 'Asia/Tokyo'", "INSERT INTO work (id, at, day) SELECT length(soundalike('x')), '2024-01-01 00:00+00', '2024-01-01'")
def job(url, setting, change, **options):
    with psycopg.connect(url, autocommit=True, **options) as it:
        it.execute("CREATE TEMP TABLE work (id int, at timestamptz, day date); INSERT INTO work VALUES (0)")
        for _ in range(7): it.execute(change)
        it.execute(setting)
        it.execute(change)
        return it.execute("SELECT array_agg(DISTINCT at)::text, array_agg(DISTINCT day)::text FROM work").fetchall()
def differs(*case, **options):
    right = job(sys.argv[1], *case, **options)
    try: got = job(sys.argv[2], *case, **options)
    except psycopg.errors.FeatureNotSupported: return False
    if got != right: print(f"BAD: {case[1]}: PostgreSQL {right}, analysts {got}")
    return got != right
if any(differs(*case, prepare_threshold=None) for case in CASES): sys.exit(2)
if job(sys.argv[1], *PLAIN) != job(sys.argv[2], *PLAIN): sys.exit(10)
sys.exit(10 * any([differs(*case) for case in CASES]))
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED

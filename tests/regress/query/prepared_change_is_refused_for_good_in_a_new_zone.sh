#!/bin/bash
# Bug: B249
# State: mended
# CI: no
# crates/olap/sql/LIMITS.md: a prepared statement's literals keep their time zone "until the search path or one of its tables changes".
# A report that empties its temporary table and fills it anew for each time zone gets 0A000 for good once the driver has prepared the statement,
# if only the row store can run it. PostgreSQL reads the literal anew after the TRUNCATE. The control does not prepare.
. "$(dirname "$0")/../lib.sh"
up
q "$OLTP" -c "CREATE TABLE note AS SELECT 'the cats' AS words" || exit 2
"$PY" - "$OLTP" "$OLAP" <<'PYTHON'
import sys, psycopg
FILL = "INSERT INTO work SELECT to_tsvector(words)::text, '2024-01-01' FROM note"
def job(url, **options):
    with psycopg.connect(url, autocommit=True, **options) as it:
        it.execute("CREATE TEMP TABLE work (words text, since timestamptz)")
        for zone in ["UTC"] * 7 + ["Asia/Tokyo", "Europe/Paris"]:
            it.execute(f"SET TIME ZONE '{zone}'")
            it.execute("TRUNCATE work")
            try: it.execute(FILL)
            except psycopg.errors.FeatureNotSupported as error: yield str(error)
            else: yield it.execute("SELECT since::text FROM work").fetchone()[0]
right = list(job(sys.argv[1]))
if list(job(sys.argv[2], prepare_threshold=None)) != right: sys.exit(2)
got = list(job(sys.argv[2]))
if got != right: print(f"BAD: PostgreSQL {right[-2:]}, analysts {got[-2:]}"); sys.exit(10)
PYTHON
case $? in 0) ;; 10) FAILED=1 ;; *) exit 2 ;; esac
exit $FAILED

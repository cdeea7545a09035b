#!/bin/bash
# Bug: W170
# State: mended
# B220. to_regclass gives null for a temporary table whose name is no constant (P34).
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/compare.sh"
export PGOPTIONS="-c client_min_messages=error"
up --postgres "${TIDEMARK_POSTGRES:-15}"
control "CREATE TEMP TABLE own (i int); SELECT to_regclass(n) IS NULL AS gone FROM (VALUES ('pg_class')) v (n);"
same "CREATE TEMP TABLE own (i int); SELECT to_regclass(n) IS NULL AS gone FROM (VALUES ('own')) v (n);"
same "CREATE TEMP TABLE own (i int); SELECT to_regclass(n) IS NULL AS gone FROM (VALUES ('OWN')) v (n);"
same "CREATE TEMP TABLE own (i int); PREPARE p (text) AS SELECT to_regclass(\$1) IS NULL AS gone; EXECUTE p ('Own');"
same "CREATE TEMP TABLE own (i int); SELECT to_regclass(n) IS NULL AS gone FROM unnest(ARRAY['own', 'Own']) n;"
exit $FAILED

#!/bin/bash
# Bug: W130
# State: mended
# K12, on PostgreSQL 18. Promised: PostgreSQL's answer or a clear error (P34, P210).
# 18 has no setting lc_collate or lc_ctype, and the analytic endpoint gives both. The control asks for another that it lacks.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/asking.sh"
up --postgres 18
control t "SELECT current_setting('old_snapshot_threshold', true) IS NULL"
for name in lc_collate lc_ctype; do check t "SELECT current_setting('$name', true) IS NULL"; done
exit $FAILED

#!/bin/bash
# Bug: B155
# State: mended
# CI: no
# The runbook: a lost object is written again or named, and the pageservers' directories are kept "until `tidemark verify` passes".
# A table's image is lost that a newer one has replaced, but that the retention still needs. All present rows are whole.
# `verify` passes. Yet every backup fails from then on, the `checkpoint --compact` that it advises exits 0 and mends
# nothing, and no option makes a backup without that object.
. "$(dirname "$0")/../lib.sh"
up; q "$OLTP" -c "CREATE TABLE t AS SELECT generate_series(1, 1000) n" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
image=$(find "$DIR/c/bucket/lake" -name '*image.parquet')
q "$OLTP" -c "UPDATE t SET n = 0 WHERE n = 7" && tm checkpoint --compact >/dev/null 2>&1 || exit 2
tm backup "$DIR/control" >/dev/null 2>&1 && rm "$image" || exit 2
tm checkpoint --compact >/dev/null 2>&1; compact=$?; tm verify >/dev/null 2>&1; verify=$?
got=$(tm backup "$DIR/backup" 2>&1) || [ $verify != 0 ] || bad "checkpoint --compact exits $compact and verify 0, but backup says: ${got##*$'\n'}"
exit $FAILED

#!/bin/bash
# State: mended
# CI: no
# One table that the columnar view leaves out keeps `verify` from checking the others.
. "$(dirname "$0")/../lib/base.sh"; up
q "$OLTP" -c "CREATE ACCESS METHOD other TYPE TABLE HANDLER heap_tableam_handler" \
    -c "CREATE TABLE a USING other AS SELECT 1 AS n" -c "CREATE TABLE b AS SELECT 2 AS n"
tm verify || bad "verify fails, though the views agree on all that they both have"
exit $FAILED

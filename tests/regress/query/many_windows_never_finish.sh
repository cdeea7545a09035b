#!/bin/bash
# Bug: B460
# State: mended
# One SELECT with 70 different windows never finished. The control has 10.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../lib/compare.sh"
up
q "$OLTP" -c "CREATE TABLE item AS SELECT id FROM generate_series(1, 50) id" || exit 2
windows() { for n in $(seq "$1"); do printf ', rank() OVER (ORDER BY id %% %d)' $((n + 1)); done; }
LIMIT=2min MUST_ANSWER=1
control "SELECT id $(windows 10) FROM item ORDER BY id"
same "SELECT id $(windows 70) FROM item ORDER BY id"
exit $FAILED

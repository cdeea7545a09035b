#!/bin/bash
# Bug: W112
# State: mended
# A split may be given up and run again, and no node needs a restart (P98, P102, P103). Analysts get the row store's answer (P5, P6).
# A query node that starts while a split waits keeps the new pageservers' addresses for good, also once they are deleted. If the
# next split gives out the addresses otherwise, it asks one shard for another's rows, and nothing checks who answers.
# So `latest` has some rows twice and others not at all. The control leaves out the restart.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/splits.bash"
trial() { given_up_split "$1"; split_again || { cat "$DIR/reshard"; exit 2; }; ten_more_rows; got=$(sums "$OLAP"); }
trial ""; [ "$got" = "$WANT" ] || { echo "control: $got"; exit 2; }
trial query-1; [ "$got" = "$WANT" ] || bad "each table has 110|6105, and latest gives $got"
exit $FAILED

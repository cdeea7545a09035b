#!/bin/bash
# Bug: W112
# State: mended
# A cut has exactly the rows at its position (P5, P37, P39), also after a split that was given up and run again (P98, P103).
# As in second_split_asks_the_wrong_shard.sh, but the node that was restarted is the first shard's second replica. When it takes
# over, at any time later, its publisher writes one shard's rows twice and leaves out another's. `checkpoint` succeeds, and the
# tables stay wrong after every node is restarted. The control leaves out the first restart.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/splits.bash"
trial() { given_up_split "$1"; split_again || { cat "$DIR/reshard"; exit 2; }
    tm node stop pageserver-1 >/dev/null 2>&1 || exit 2; ten_more_rows
    { timeout 90 "$BIN" checkpoint --dir "$DIR/c" && tm down; } >/dev/null 2>&1 || exit 2
    up; got=$(sums "$OLAP"); }
trial ""; [ "$got" = "$WANT" ] || { echo "control: $got"; exit 2; }
trial pageserver-2; [ "$got" = "$WANT" ] || { bad "each table has 110|6105, and after down and up latest gives $got"; tm verify 2>&1 | tail -n 1; }
exit $FAILED

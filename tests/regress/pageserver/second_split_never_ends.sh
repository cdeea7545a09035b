#!/bin/bash
# Bug: W112
# State: mended
# A split that was given up can be run again, and no node needs a restart (P98, P102, P103).
# As in second_split_asks_the_wrong_shard.sh, but both replicas of the first shard were restarted. The uploader looks for the new
# pageservers where the deleted ones were, so the second split waits for good, though all are up and level. The control leaves out the restarts.
. "$(dirname "$0")/../lib.sh"; . "$(dirname "$0")/../lib/splits.bash"
given_up_split ""; split_again || { echo "control: $(cat "$DIR/reshard")"; exit 2; }
given_up_split "pageserver-1 pageserver-2"
split_again || bad "after 60 s: $(tail -n 1 "$DIR/reshard") The log has: $(grep -ah 'split waits' "$DIR"/c/logs/pageserver-[12].log | sort | tail -n 1 | cut -c29-)"
exit $FAILED

# B187: the gateway follows an ended term again

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** It is in the logs of two of about 300 handovers. Once a login failed for it.

**Cause, by reading.** In the gateway's `leader.rs`, a claim that comes just after the leader is dropped gets a new gate, with no pause.

**Open.** No fix has been tried. One to try: never follow a term again once its gate has shut.

**Test.** None yet.

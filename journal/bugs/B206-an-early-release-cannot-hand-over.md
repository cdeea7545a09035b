# B206: a deployment of a6a0212 hands over only with `--discard-unlogged`

**Found by** independent testing of upgrades.

**How it showed.** With no unlogged table, `handover` failed on a 404, and said to try again.

**Cause.** That release has no route by which to ask for unlogged rows, and its files are on another machine.

**Open.** The refusal now comes at `deploy prepare`, while rows can still be saved, and says what to do. Asking the pageservers' catalog was considered, but it does not say which sequences are unlogged.

**Test.** `tests/bugs/upgrades/deployed_upgrade_of_an_early_release_cannot_hand_over.sh`, expected to fail.

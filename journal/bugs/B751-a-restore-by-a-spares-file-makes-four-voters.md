# B751: a restore by a spare's file made four voters

**Found by** independent testing of the operator's tools.

**How it showed.** `restore --config` with a spare safekeeper's file founded the new epoch with that spare too. The loss of its zone then stopped all commits.

**Cause.** A spare's own file has it among the members, so that it finds its addresses.

**Fix.** A command takes a node's file through `NodeConfig::into_cluster`, which leaves that entry out, as [the layout](../800-one-numbered-layout.md) does. The file stays as it is, since earlier releases need it so.

**Cost.** None.

**Test.** `tests/regress/restore/restore_by_a_spares_file_makes_it_a_voter.sh`.

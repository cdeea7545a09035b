# B211: a moved primary could not take over, while all was said to be well

**Found by** independent testing of deployments.

**How it showed.** After a move by the manual, `handover` failed after a minute.

**Cause.** The gateways still had the old address, so the leader rightly stayed. Nothing reported that, and the manual gave no order.

**Fix.** A gateway's status lists its primaries, with the address of each that does not answer. `status` warns if that is not the configuration's. Comparing all addresses would warn falsely behind a proxy. The manual restarts gateways first.

**Test.** `tests/bugs/upgrades/moved_primary_cannot_take_over.sh`.

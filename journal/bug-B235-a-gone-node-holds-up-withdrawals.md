# B235: `REVOKE` can wait 66 s for a query node that is gone, after a change of ports, or a handover soon after its ports were used again

**Found by** independent testing of the primary's fixes.

**Cause.** S25's fix loads the holders of leases with no age, and `look_after` cannot end a lease whose address has moved or is taken.

**Open,** and not tried. Forgetting saved addresses may mend the first case.

**Test.** `tests/bugs/leaders/query_node_that_is_gone_holds_up_withdrawals.sh`.

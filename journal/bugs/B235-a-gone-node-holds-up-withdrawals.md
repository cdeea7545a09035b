# B235: `REVOKE` can wait 66 s for a query node that is gone, after a change of ports, or a handover soon after its ports were used again

**Found by** independent testing of the primary's fixes.

**Cause.** S25's fix loads the holders of leases with no age, and `look_after` cannot end a lease whose address has moved or is taken.

**Fix.** A new leader leaves out a holder whose process is surely gone, judged at the addresses that it had then. A process also counts as gone if another node of the cluster answers at its status port on this machine.

**Not taken.** Forgetting the saved addresses: a moved node's successor could then confirm the old process's lease, which is S25. Giving holders an age: no clock of a primary's survives a reboot.

**As before.** A node on another machine, or one whose ports a stranger has taken, is waited for.

**Test.** `tests/bugs/leaders/query_node_that_is_gone_holds_up_withdrawals.sh`.

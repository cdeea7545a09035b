# S25: a moved node and a demoted founder kept a right

**Found by** independent testing of the admitted wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| After a handover, a moved node's old process honoured a revoked grant | The new leader assumed one lease for each name, and let the successor confirm it | A grant tells a node that its name is shared, and it tells the next leader, who then waits that lease out |
| The founding superuser read on after `NOSUPERUSER` | All its sessions skipped the lease | Only those that logged in with the cluster's secret do |

The header and the field are additions that an older peer ignores, so nodes of both versions keep their leases during an upgrade.

**Cost.** After a minute's outage, the founder must connect again with the secret.

**What is left, by reading.** The old process of a node that was removed, or whose successor never reached the old leader, is unknown to the new one for up to a minute.

**Test.** `tests/bugs/answers/moved_node_honours_a_revoked_grant_after_a_failover.sh`, `tests/bugs/answers/demoted_founder_reads_on.sh`, which fail at d792f16.

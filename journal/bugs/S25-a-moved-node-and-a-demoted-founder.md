# S25: a moved node and a demoted founder kept a right

**Found by** independent testing of the admitted wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| After a handover, a moved node's old process honoured a revoked grant | The new leader assumed one lease for each name, and let the successor confirm it | A grant tells a node that its name is shared, and it tells the next leader, who then waits that lease out |
| The founding superuser read on after `NOSUPERUSER` | All its sessions skipped the lease | Only those that logged in with the cluster's secret do |

**Cost.** After a minute's outage, the founder must connect again with the secret.

**Test.** `tests/bugs/answers/moved_node_honours_a_revoked_grant_after_a_failover.sh`, `tests/bugs/answers/demoted_founder_reads_on.sh`, which fail at d792f16.

## A node that was removed

**Found by** reading, and then reproduced. A new leader assumed leases only for the nodes in its file. And the old leader went on renewing that of a node which had left its own.

**Fix.** Each primary asks the leader four times a second who may have a lease, and saves that (`holders.rs`). A new leader assumes a lease for those too, at the address that they asked from.
A node that the leader's file lacks is granted zero. A refusal would not do, since the node would go on taking leases of its last length whenever no primary leads.

**The protocol's version.** The first fix had added a field and a header to version 2. They are now version 3, whose grant is a structure. Both sides still speak version 2 to an older peer.

**With all primaries' disks lost,** the new leader knew only its file. So the safekeepers save the list too, once a second, and a new leader asks them ([S36](S36-a-paused-primary-misses-a-removed-node.md)).
Where their lists disagree on an address, no process may confirm that lease.

| Not taken | Why not |
|---|---|
| Waiting a lease out whenever the disk is empty | A `REVOKE` would take 66 s after each start of primaries that keep no disk, and after an upgrade |
| The list in the log | A new format of the ledger |
| The list in the bucket | The store may be away, and restores and backups would have one more object to judge |

**Cost.** Each safekeeper asks each primary once a second. A leader that has just started grants its first lease up to half a second later if a safekeeper hangs.

**A node was still missed** if it was added, hung and was removed before any other node had asked, or if all who saved it were away. [297](../297-a-majority-saves-a-holder-first.md) mends that.

**Tests.** In `tests/bugs/answers`: `removed_node_honours_a_revoked_grant_after_a_failover.sh`, which fails at 1669b5b, and `removed_node_is_unknown_to_new_primaries.sh`, which fails at 0d2f2c1.
`tests/bugs/upgrades/leases_lapse_between_releases.sh` mixes the versions.

**Failed attempt.** With two processes under one name, the leader first passed on the address whose lease ended first. That changes with each renewal, so the successor could confirm the old process's lease, and the first script failed again. It now passes on none.

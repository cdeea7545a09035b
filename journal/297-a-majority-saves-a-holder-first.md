# 297: A majority saves a lease's holder before the first grant

**Problem.** Safekeepers asked the leader for the holders once a second, and a new leader asked whichever answered ([S25](bugs/S25-a-moved-node-and-a-demoted-founder.md)).
`security/lease_is_granted_before_its_holder_is_saved` shows a removed node that honours a grant after `REVOKE` has returned, at e56d42f9.

| Option | Verdict |
|---|---|
| Hold the grant until the safekeepers have asked | Up to a second for each first lease, and after each failover |
| The list in the log | A new format of the ledger |
| **The leader posts the holder, and waits for the first majority** | Built. One round trip and a sync of a small file, once for each process and term |

**Why it holds.** A new leader asks until a majority has answered, so it meets one that saved the holder. Commits do not wait for that. Safekeepers still ask each second, which is how a holder is forgotten, and that needed three guards:

- An answer that was asked for before the last change is dropped, since it may lack the holder.
- A leader whose own lease has ended gives no list, and no grant after the saving.
- Once a list has gone out without a holder, its next grant saves it again.

The majority is of the roster, and a member that is rejoining with an empty disk does not count.

**Left.** Two kinds of member count without having saved anything, because no lease could be granted otherwise: one of an earlier release, during the upgrade, and one that the primary's file lacks, until that primary restarts.
Both still ask each second.

**The script** has one safekeeper away during the grant, and another at the failover. Its `REVOKE` must return, and the old process must then refuse.

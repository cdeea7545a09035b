# Rations

**The problem.** A role with no grant could force a failover with one WAL record of over 1 GB. It could also fill the lock table and
prepare its transaction, after which nobody could log in to any primary. Reading for more of the kind showed that a full disk and the
kernel's killer of large processes each end the incarnation, and that any role can bring about both.

**How it got past us.** Our fault tests break machines, and their clients are all superusers that mean well. We had also turned prepared
transactions on for everybody, where PostgreSQL has them off.

**Options.**

| | |
|---|---|
| Revoke the dangerous functions from PUBLIC | Applications use them, and locks, memory and disk are each reached in a dozen ways |
| PostgreSQL's own settings | The role can change `work_mem` and the timeouts. `temp_file_limit` is for one process, and knows no temporary tables |
| Count each session's use | There is no hook for taking a lock or memory |
| **Watch the resource, and blame the largest user when it runs low** | Others may see errors for one tick, 20 ms |

**The choice.** The shim already sees every write, so it refuses scratch files and large transactions while there is still room for
commits. Its background worker reads the count of the lock table and the available memory at each tick, and ends the largest session. A limit on each
process's private memory turns the commonest case into an ordinary error. `docs/security.md` lists what is covered and what is not.

A prepared transaction has no session to end. So it takes a permission, all of them together get half of the lock table, and a boot
raises the two settings that they need if someone has lowered them. Logical messages are refused to all but superusers, since nothing here decodes them.

**A lost password.** A stock server is put right with `trust` or single-user mode, and ours has neither. The gateway's key opens every role
already, so `tidemark reset-password` gives that key as a SCRAM password. Accepting the configuration's password for ever would have been simpler, but
then changing a leaked password would achieve nothing.

**Not measured.** The tests set a large reserve and do not fill a real disk or a real machine's memory. A session that takes memory faster than
the reserve in one tick, from many processes at once, can still reach the kernel's killer.

# Jobs in the fault harness

**The problem.** Thousands of faults had found no fault with freshness, and then one large `UPDATE` denied every analyst `latest`
for 25 s. The harness could not have seen it, for two reasons. Its load had no transaction of more than a few rows. And its checker
allowed any error at any time, since a fault might be the cause. Meanwhile the mend added much that only large work reaches: tables that
are left behind, rows sent ahead of their commit, a publisher and workers that can die by themselves.

**How to know a large table's right contents.**

| Option | Against |
|---|---|
| Each transaction notes its own count and sum in a small table | The row store is then the oracle, and the new rule for evicting a running transaction's pages is among the things under test |
| A model of the table in the checker | A second kind of transaction, with rules of its own for outcomes, freshness and positions |
| **Shelves: a transaction stamps all rows of a shelf with its id, and appends that id to the shelf's list** | A shelf always has the same rows, so a table that only grows needs jobs of its own |

The last adds one rule: in any snapshot, each shelf is whole and has the last id of its list. When that id must be in the list, and when it must
not, is said by the rules that were there. With a fillfactor of 10, 3,000 rows are 1,500 blocks, which is past the 1,024 at which rows are sent ahead.

**When a wait is a violation.** Only in an episode that has nothing but jobs. A bystander then writes and reads a table of its own. Its limit is
5 s, which is the default `max_wait`. The goal of 1 s belongs to a benchmark: the harness runs on saturated machines, and reports the waits.
Before such an episode the bystander must be served once, so that no job is blamed for the fault before it. One error is excused, though its
time counts: 53200, while a session that has filled the lock table is being ended.

**Seeds.** Jobs are drawn from a stream of their own, and only with `--jobs`. Without it a seed draws what it drew, and the kept plans run with the load that they had.

**What was guessed wrong.**

- A cut was expected within seconds. At the default interval a cut of many files is followed by up to a minute without one, on purpose, so
  single jobs took a minute. With that interval the harness now asks for a cut. With the shorter ones it waits for one.
- `LoneWitness` failed for the first time, in seed 810200. It keeps both pageservers from the WAL and then waits for one more commit. On a cache of 8 MB every
  writer was by then waiting for a page, and nothing promises a commit in that state. The scenario now lets the witness catch up and cuts it
  off again, until a commit falls in such a gap. The state that it then judges is the same.
- The tests' ports were said to be below the kernel's ephemeral ones. On some VMs those begin at 16,384, and a restarted node found its port taken.

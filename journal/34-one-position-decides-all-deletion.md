# One position decides all deletion

**The problem.** Nothing in the lake was ever deleted, a `rows-at` lost its pages when its position expired, and
retention read the wall clock: one that jumped a year ahead expired all history at once, and stamped the next cut so
that nothing would expire for a year after. A Parquet file is now also kept alive by two kinds of record, cuts and
manifests, which different nodes write.

## Finding the garbage

| Option | Cost |
|---|---|
| Count references | One more record to keep right across every crash, and orphans are never counted |
| Each cut lists what it retires | No listing, but orphans still need one, so there would be two mechanisms |
| Read all retained cuts, and list | 8,640 cuts for a day |
| **Read the oldest retained cut, and list** | Names must say when they were written, which they did |

We feared the listing at 12 TB. By estimate it is 200,000 data files and 400,000 objects of a day's cuts: 600 requests.
What matters is how often, and the old sweep listed every minute although almost nothing becomes garbage unless
the oldest position moves. It now lists then, 16 times a day instead of 1,440.

## Holds

Objects in the bucket would outlive a restart of the pageservers, but would put a write of 2 to 5 s before each query
in the past, and their expiry would need a clock that all agree on. Leases in the memory of both replicas need
neither. Their price is that a replica must wait one lease after it starts.

We first meant a query node to have two leases, one for where it stands and one for its queries. On paper that loses
files: the first moves on before the second's renewal arrives. They are one message.

## Several cuts at one position

Compaction in an idle cluster makes a new cut without new log. Deleting the replaced files then needs holds that name
a cut and not only a position, and an image being made on another shard needs the same. We wrote that far, and found
one more race. Instead every cut at the oldest position is kept, and `checkpoint --compact` commits an empty
transaction so that there is a later position to move to. An idle cluster keeps replaced files until its next commit.

## Time

Clamping how fast the wall clock may advance would bound the harm of a jump, and not end it. Retention needs no date,
only durations, so it counts the time for which an uploader runs. A cluster that was down for a week comes back with
its last day of history intact. That is also the cost: one that runs an hour a day keeps 24 days.

## Under load

Kestrel's job at 1,000 transactions a second for 150 s, on a busy machine, with two shards, a retention of 2 s, a store that
took 0.2 to 1 s and failed 3% of requests, and three pageservers stopped in turn, one of them wiped. From the 45th second on
the bucket stayed between 252 and 371 objects, and its log between 4 and 9 MB. No answer was wrong or stale. Two of the job's
comparisons at old positions, which nothing held, were refused as expired. `checkpoint --compact` then took 20 s and
left 50 objects, with 8 kB each of log and change layers.

## A gap found by reading

A hold on a position that has expired was dropped, since it saves nothing. But a query node that starts behind a slow
store has only such holds, and each cut that it loads could expire before it has it. A node's own place is now held even
then.

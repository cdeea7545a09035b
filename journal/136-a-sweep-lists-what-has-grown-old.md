# A sweep lists what has grown old

**Problem.** Each sweep listed the whole lake, 16 times in a retention. At 12 TB that is 230,000 objects of images, and up to 1.7 million deletion vectors of one day (estimates).
A listing is 1,000 names for each request in a row, so nearly two hours on a store of 2 to 5 s, and the next sweep is due after 90 minutes.

| Option | For | Against |
|---|---|---|
| Each cut records what it drops | No listing | A new stored list that a crash, a restore or a bug can make wrong in the direction of deleting. A dead publisher's objects are in none |
| Compare the cuts that have expired | Nothing new is stored | Reads 540 cuts for each sweep, and misses images that never entered one |
| **List only the ranges of names that have grown old** | Names already begin with their stamp or position. The rule for what is garbage is untouched, so a mistake can only leave garbage | The old objects that were spared stay in memory, as the cut's own names do |

The listing is one ordered stream, which jumps after 1,000 useless names in one directory. One request for each directory would have made 10,000 small tables dearer than before.
The lake is still listed whole by a new uploader, once a day, by `checkpoint --compact`, and while it has under 4,000 objects.

**Gain.** In `inventory.rs`'s test, of 100,000 objects of which 2,000 have grown old, a sweep reads at most 5,000 names in place of all. It was not measured on a cluster, and no test of a cluster has so many objects.

**Left.** The audit for lost objects (`repair/audit.rs`) still lists the lake, from every shard, at a pace that follows its size. The log and each shard's layers are listed whole too.

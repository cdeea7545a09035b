# From a time to a position

**The problem.** Whoever has dropped a table knows when, and not at which position.

| Source of the time | Error | Cost |
|---|---|---|
| Cuts' stamps | up to the interval between cuts, by another machine's clock | none |
| Searching the archived log | none | reads the log itself, and the last seconds are not there yet |
| **Each commit's time in the ledger's journal** | none | a byte for each record, and eight for each commit, before compression |

The search starts at a snapshot and replays the journal, which is what opening any old position does already. It stops
before the first commit that is stamped later, as PostgreSQL's `recovery_target_time` does. Commits take their stamp
before their place in the log, so a few microseconds' worth with earlier stamps may follow that one and be left out.
No position has exactly the commits up to a time, and this one at least has none from after it.
It did have what takes effect without a commit: see [L33](bugs/L33-a-time-before-drop-database.md).

`restore --to` reads the same journal from the bucket, with no pageserver, and the archived log beyond the last layer.

## The copy has no cuts

Iceberg's manifests and deletion vectors name their files by full URL, so a copied lake would point into the old
bucket, whose retention would delete it. The new cluster gets only the pages, with the Parquet that they are rebuilt
from, and its first cut writes every table anew. The copy is then exactly the bucket of a cluster that lost its
safekeepers at that position, and the ordinary restore does the rest.

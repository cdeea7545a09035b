# 306: Totals in the bucket, not built

**The problem.** A query node that starts has no totals. Its first two runs of each aggregate scan, which at 12 TB is an estimated 2,700 CPU seconds for `audit`, and all who ask meanwhile scan too.
The aim is that a new node serves Kestrel's job in 15 s. Nothing of this is built or measured.

## The design

1. **Store a total at a cut's position.** When a node crosses to a cut, it takes each total that has been used back to that position, by the bridge and the history (journal 305).
   It writes groups, span and signature as one sealed object under the cut's stamp. Every few minutes is enough: the job's are 4 MB.
2. **Name it by all that it depends on:** the table's id and uuid, its columns, the signature, the share, and the *build*. A signature is the planner's debug text, and a mended kernel or a new time zone database changes results, so another build must not read it.
3. **A node that lacks a total** looks for the newest such object on the first ask. Its rows are `Snapshot::of(cut)`, so the route from there is the comparison of two scans, which needs no history.
   That decodes each row group in which a row has ended since, so it is cheaper to ask the feed for the difference from the cut with ended values.
4. **Recheck it first in line**, since a wrong total would now outlive a restart and spread to other nodes. One that differs is deleted.
5. **Garbage:** the objects go with their cut. A restore and a backup leave them out.

## What must be settled first

- Query nodes write nothing to the bucket today. Either they get that right, for one prefix, or the publisher writes for them.
- Asking a peer for its total needs no stored format, no garbage and no right to write, and covers a rolling restart of the same build. It does not cover a cluster with one query node, or an upgrade.
- Statements that want a total while it is being made should wait for that one scan. That needs care, since they hold turns that its maker may need.

# A branch borrows its parent's objects, by links or by loans

## The problem

A staging copy took `restore --to`, which copies every object, and whose first cut then writes every table again: hours at 12 TB.
A prototype had shown that a copy can name its source's objects (3.2 s for 300,000 bookings), with symbolic links for a client and a directory `loans/` that the sweep listed.
Its first cut still wrote 8.6 MB beside the 16.7 MB that it had borrowed.

## What a branch holds

| Option | Verdict |
|---|---|
| Its position, in the parent | One oldest position would keep all later history: 2.4 TB a day at the peak |
| A lender's number in each `Published`, `Extent` and file | Three stored formats change, for every cluster, and each reader of the bucket with them |
| **A list of names, under the one client of the bucket** | No stored format of a manifest or a cut changes. Repair, backup, `restore --to` and `verify` work on a branch as they are. Chosen |
| **With the local store, hard links** | Chosen there. A loan would have needed the parent's store process, or a second way to read, and other engines could not have followed Iceberg's paths. With links those paths are right as they are, and deleting the parent's directory harms nothing |

The price is two mechanisms. Links are 55 lines.

**The cut is borrowed too.** The branch gets the parent's newest cut at or before its position, as one new root under its own owner, and pages from that cut's position on.
In S3, Iceberg's files name borrowed files by their lender's URL. That is why `detach` drops the head there, and has every table written anew: deletion vectors name their data file inside.

## Where the loans are

| Option | Verdict |
|---|---|
| One object each, found by a listing | A store can list incompletely (B364). As a planted bug, this loses an object at the simulation's seventh seed |
| In the deed, which every deletion reads anyway | Free, but a lost deed is written again by any uploader, without them |
| **One register, replaced on condition, which names each list** | Chosen. On S3, each batch of deletions reads it and the deed, beside the request about versioning that it already waited for. A local store's cluster reads nothing more |

**Raising the deed's format was the wrong guess.** The releases before this one answer a greater format with "delete that object, and it is written again", and would then sweep.
So a lender's deed keeps format 1 with a mark that is nobody's, and has its real mark in a table of format 2. They then refuse the bucket as another cluster's.
`create` refuses while such a node runs, since it would be shut out.

**Loans do not shrink.** The design had the branch return names as it replaced them. That puts a write to the lender, or a read of the borrower, into each sweep, and makes an older copy of a branch's bucket unsafe.
Without it, a branch keeps at most one copy of the data alive. Links do shrink, by themselves.

**A branch's listing does not ask the lender**, whose lake may have millions of other objects. So its audit by listing cannot miss a borrowed object, and only reads find a loss.

## What an idle branch does

It warms up 64 MiB, and fetches the rest on demand. It images only stripes that it has written to. Neither was measured by itself.

## Measured

Single runs of the development build, on a machine with a load of about 110 on 22 cores. `create` is timed until the branch answers on both endpoints.

| Parent | `create` | Of that, before the nodes start |
|---|--:|--:|
| Local store, 500,000 rows, under 200 transactions a second | 4.3 s | 1.4 s |
| The same, into another mount, so copied | 3.2 s | 0.8 s |
| Local store, PostgreSQL 18, 200,000 rows | 5.1 s | 1.8 s |
| SeaweedFS, 2 shards, 43 tables, under 300 transactions a second | 7.6 s | 2.7 s |
| Local store at 2 to 5 s a request, load 180 | 69 s | 49 s |
| Local store, a sparse table of 12 TB with rows in 500 stripes, three times | 6.7, 8.2, 9.5 s | 3.2, 4.0, 5.0 s |

At a load of 180, four in a row on SeaweedFS took 63, 29, 16 and 9.5 s.

The sparse table had no images: its `checkpoint --compact` did not end in four minutes. So that branch borrowed only 14 objects, and says little of the 180,000 stripes of a real one.

A new branch's own objects are 4.6 MB, nearly all of them the genesis. An idle one with a retention of 60 s wrote 26,679, 7,899, 16, 0, 0 and 0 bytes in its first six minutes.

The simulation runs 400 seeds of 2,000 steps in a second. Eight of nine planted bugs are caught within seven seeds, and the unchecked loan of a middle branch at the 292nd.

## What failed

- With a retention of 2 s under load, the second `create` failed with "has expired meanwhile". It held the oldest position that it had just been told, and that had moved before the hold arrived. A hold that follows takes all that is left.
- `delete` first emptied `loans/` below the branch's prefix. With `--store`, that could have been somebody's data, since a claim looks only at the cluster's four directories. It now deletes the register by name.

## Not done

The crate has the register, the rule for layers and the rule for loans. The lake's rule, restore and repair still mix rules with I/O, and the change adds lines where the plan was to remove some.
A cold page of a branch waits for the store: it does not ask the parent's pageservers. Nothing ran on real rows at size.

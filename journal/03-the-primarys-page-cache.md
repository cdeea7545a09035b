# The primary's page cache

## The problem

A primary starts with no pages, and must keep at most `--primary-cache` of them on its disk. Dozens of
PostgreSQL's processes read and write pages at once, while something evicts them.

## Where the pages go

The starting design kept each page at its own offset in the sparse relation file, and evicted by punching
a hole. We reasoned through three layouts and built the last; the first two were not measured.

| Layout | Trouble |
|---|---|
| Sparse files, where zeros mean "missing" | A read that races with a punch can see half a page. A page that was added by extension is zeros too. Each eviction is a file-system transaction |
| Sparse files, with a shared map of what is present | A map for each file, made and freed as relations come and go. Still a punch for each eviction |
| **One file of slots, and a hash table in shared memory** | A second copy of each page on its way in. Neighbouring pages are not neighbours on disk |

With slots, an eviction touches only memory, the bound is exact, and each page can carry a checksum, so a
flipped bit on the primary's disk costs a fetch and not a wrong answer. The relation files are still there,
as placeholders that give PostgreSQL each relation's size. Holes are punched only to shrink back after
pinned pages have exceeded the bound.

The table is cut into up to 1,024 partitions that share nothing, so every operation takes one lock.

## When a page may go

The log omits command ids. In the prototype, a page that was evicted and fetched again inside its
transaction showed a cursor 1,001 rows where it should have shown one. Neon adds the ids to its own log
format. We keep the stock log, and so pin each written page until every transaction that was running at the
write has ended. Real transaction ids are not enough, since a concurrent GIN build has none.

The cost is that one long transaction pins everything written while it runs, which is why journal 71 has
replaced this rule. The eviction test failed with each of two deliberately broken versions of the rule.

A fetch must name a position after the page's last change. Neon remembers one for each page. We keep one
for the whole cache, the greatest stamp among the evicted pages. The oldest pages go first, so it trails the
log's end by as long as pages stay cached, and a pageserver is seldom made to wait.

## What we had not foreseen

- A sequence's page is behind its log record by up to 32 values. Evicting it is safe, but the sequence
  would skip on a healthy primary. Those pages are never evicted.
- Whether a relation is unlogged cannot be known when its page is written: an index gets its init fork only
  after it is built. It is decided when the page is unpinned.
- `CREATE DATABASE` with the default `wal_log` strategy logs BRIN's range map with its contents cut out. Stock
  PostgreSQL shows that only after a crash. Here it showed after an eviction, as 0 rows of 100. The shim
  always copies by file.
- We pinned `zero_damaged_pages`, and so broke autovacuum, which sets it for itself.
- Read-ahead took a jump of more than four blocks for the end of a scan. Parallel workers share a small table four
  blocks at a time, and one run fetched 9,301 pages in 3,623 requests. A scan may now skip 32, which gives 11 pages
  a request. The cost is that such workers fetch about each page twice.

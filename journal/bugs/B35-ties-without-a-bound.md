# B35: the publisher's ties had no bound

**How it showed.** By reading [B26](B26-half-a-transaction-in-a-cut.md)'s fix. While one table failed, or no cut could be published, every file that a transaction with DDL or
with several tables wrote stayed in memory. Each `TRUNCATE` or new table added one, and each cut went through them all.

**Cause.** The number of spans was bounded, by joining the oldest, but not the size of that one.

**Fix.** At 100,000 files it is forgotten, and its commits count as unknown.

**Test.** `a_table_that_never_catches_up_or_a_cut_that_never_comes_takes_bounded_memory`, which fails without the bound.

**Cost.** A table that is then still behind those commits is refused to other engines, even if it had no part in them.

**Checked independently**, by reading alone. Nothing was found.

**Checked independently** again, with `every_commit_up_to_a_cut_is_in_a_span_or_counts_as_unknown`: large and small commits, and cuts that come seldom or lag behind the news. It held. No cluster was taken to the bound.

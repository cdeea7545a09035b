# B34: healthy tables were refused to other engines

**How it showed.** In the promise check with `--slow-store --small-disk --bulk 1000000 --only bulk_update`, seed 38689, and no fault. All promises held, since a refusal breaks none.
But the Iceberg catalog refused 74 reads and 21 were answered. 62 of the refusals were for small tables.

**Cause.** [B26](B26-half-a-transaction-in-a-cut.md)'s fix has tied tables wait for a slow one, and refuses a held-back table that DDL, a `TRUNCATE` or a rewrite has touched, itself or through a tie.
So where both go on, the wait that was to keep all readable kept all refused. A temporary table counted as DDL, too.

**Fix.**

- A chain of tied tables does not wait if one of them would be refused meanwhile. The quick ones are then published as before B26, and the slow one is refused. No row rests on this: what a cut shows is recorded as before.
- A transaction's DDL counts only if some cut since has defined anything otherwise.

**Tests.** `a_table_that_would_be_refused_while_it_waits_does_not_wait` and `a_temporary_table_ties_nothing` failed without the fix. With the same seed there were 8 refusals, all for the table of the bulk job.
That run counted P93 as broken, for a walwriter's pid that was alive after `down`. Its postmaster had logged a complete shutdown, and pids wrapped about once a minute, so the pid was probably another process's by then.

**Cost.** While DDL goes on in its chain, a slow table is refused where a round might have kept it readable. If that DDL comes in the middle of a round, those that had waited can be refused for one cut more.
A parent whose partitions are always held back is refused for as long as it is written together with DDL, or from a table that is then truncated.

**Checked independently.** Fifteen transactions wrote a held table beside DDL: on enums and composites, `REFRESH`, `TRUNCATE`, later rewrites, `ATTACH`, `DETACH`, changes of schema, and tables that came and went.
The held table was refused in twelve. In the other three, neither it nor its partner showed the transaction.

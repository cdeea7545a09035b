# Vacuum is given more room, and is not called more often

## The problem

Four rows are each updated 500 times a second, and their heap must level off. At 40,000 transactions a second
PostgreSQL's 200 million ids between freezes last 83 minutes.

## Hot rows: a wrong guess

We expected to need a shorter `autovacuum_naptime`. Two clusters ran the hot rows alone side by side, at 2,000 updates a
second for two minutes, once each, on a busy machine.

| | Pages of `price`, before and after | Updates | Of those, not heap-only | Vacuums |
|---|---|---|---|---|
| PostgreSQL's defaults | 2,106 to 2,107 | 236,789 | 8 | 0 |
| A nap of 20 s, and eight times the cost limit | 2,106 to 2,132 | 238,507 | 20 | 0 |

Vacuum never ran. Updates prune their own page, as long as no snapshot is old, and analysts hold none on the primary.
The shorter nap was no better, perhaps because each `ANALYZE` holds a snapshot, so the nap stays at a minute.

## Freezing

This part is reasoned and not measured: no run has been long enough. `autovacuum_freeze_max_age` is not raised,
because a boot copies the status of every transaction that is not frozen. Instead each freeze is given little to do.
A table is vacuumed when it has grown by 5% where PostgreSQL waits for 20%, and rows are frozen at an age of a
million where it waits for 50. So new pages are frozen at their first vacuum, and are not fetched and imaged again later. The
workers, their cost limit and their memory follow the machine (`crates/oltp/primary/src/settings.rs`).

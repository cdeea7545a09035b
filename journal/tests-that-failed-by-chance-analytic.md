# Tests of the analytic endpoint, the bucket and the cache that could fail by chance

Each change has a commit of its own. No limit, count or seed was changed, and neither was the system.

## Seen to fail

### `analytic`: `statements::an_array_of_a_domains_values_has_postgresqls_type`

**How it showed.** In CI, and once more at a load of 85, `SELECT b FROM m UNION ALL SELECT bs[1] FROM m` gave its two rows in the other order.

**Cause.** The test was wrong. It compares rows in order, and the branches of a `UNION ALL` run side by side. [docs/sql.md](../docs/sql.md) left the order of rows without `ORDER BY` open
before this round too. So does PostgreSQL, whose parallel plans mix the branches, though its serial ones do not: a report that appends its totals with `UNION ALL` needs an `ORDER BY` here.

**Change.** Each branch has a number as its second column, and the union is ordered by that.

**As strict.** The first column is the same union of a `bit(3)` and a `bit(2)`, at the top of the query. Its type, its modifier and both values are still compared, and in order.

## Found by reading

None of these was seen to fail. Each now waits for a condition that it used to assume, and passed at least five times afterwards.

| Test | It assumed | Now | As strict |
|---|---|---|---|
| `analytic`: all four of `ties` | That a cut has all the transactions once one replica has. Its position may come from the other, and only the uploader tells of commits. Eight runs of the old test with pageservers stopped at random did not hit that | It waits until every replica has applied them | The transactions, the held tables and every assertion are the same |
| `analytic`: `hostile::one_roles_queries_that_never_yield_stop_no_others_that_has_begun` | That a thread is busy in the instant when the queries are listed as active | It waits for a busy thread | A thread must still be busy before the cursor moves, and none of the queries may have ended afterwards |
| `analytic`: `positions::a_dropped_database_is_read_in_its_past_by_its_owner_and_superusers` | That the query node takes in a dropped or new database within the 2 to 7 s that a login waits | A read at `latest` comes first | No login is repeated, and each must give the same answer. `access::a_login_is_judged_by_the_roles_as_they_are_now` waits in the same way |
| `cache`: `pins::a_visibility_bit_stays_cleared_while_its_record_is_yet_to_come` | That one vacuum sets the bit. An older snapshot, such as a login's, prevents that | It vacuums until the page is all-visible | The bit must still be found set, and then cleared after the eviction |

The third no longer shows by the way that a login catches up unaided, which was not its subject.

## Checked independently

The changes were read. Those to the union, `ties`, `hostile` and `pins` are as strict as before: each waits for what its assertions presuppose, or orders what SQL leaves unordered.

- `statements::a_stored_setting_that_cannot_be_honoured_holds_again_after_a_reset` had been given a wait too. That hid a wrong answer, [W40](bugs/W40-a-login-with-old-stored-settings.md). The system is mended, and the test is as it was.
- The wait in `positions` hides none. A node that is behind refuses others with 57P03, as documented, and the first superuser's statements find the database by the position that they read. Logins
  that follow a change with no read between are still tested, by `protocol::a_stored_setting_is_honoured_or_queries_are_refused`.

## What was tried, and found nothing

- The tests that were added or changed since a6a0212 in `analytic`, `bucket`, `cache`, `exactness`, `refusals` and `differential` were read, with their SQL, and so were the new unit tests of `lake`, `publisher` and `query`.
- About 200 runs of single tests at a load of 75 to 160 all passed. In most, a pageserver, publisher, query node, gateway or store was stopped for up to 0.3 to 0.8 s, two or three times a second.
  Those of `analytic` that are new since 8ccbaf1 and pause no node also ran once with a cut every 200 ms and autovacuum every second.
- Each query of `corners.sql`, `domains.sql` and `crates/olap/sql/tests/sql` was put to one query node between 2 and 300 times, as far as 0.6 s allowed (0.04 s for the simplest). No answer varied in a way that its test compares.

That rules out only what fails often. The `exactness` tests still draw their statements and positions anew in each run, on purpose: a failure there may be the system's.

## `cache`: `pins::long_readers_writers_and_builds_pin_nothing_that_others_write`

**How it showed.** On a slow machine it once gave up after 120 s in its paused `CREATE INDEX`.

**Wrong guess.** That pinned pages kept the cache over its bound. They are 2.8 MB of 8, from the pause to the end.

**Cause.** The test was wrong. The two builds are paused on purpose through all of it, so their patience covered every other step together, and always ended first.
Of 64 s at a load of 160, the update took 41 and the hash index's build 12: both touch that index's pages at random, and it is as large as the cache. Each wait for the bound took under a second.

**Change.** The builds' patience begins when they are released, and the two long statements have one each. On one core that the two shared, the old test failed with the same message, and the new one passed in 180 s.
The first failure's own logs were not kept.

**As strict.** The statements, the bound and the assertions are the same. A build that ends before its release now fails the test.

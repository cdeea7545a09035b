# U11: checks that had been eased, or were lenient

**How it showed.** By reading the history of the tests. No limit, seed or workload of a fault test is changed here.

| Check | It let through | Now | Test of the check |
|---|---|---|---|
| A job's bystander (e08ce48) | A stall that lasts only while the job's table or setting exists | It has a turn before those are cleared away, and one after | `large_jobs_and_hostile_clients` runs it |
| The workload's farewells (c831b1b) | Any "terminating connection", and so a backend's crash | Only four, word for word. An internal error that ends a session counts. `Workload::stop` reads every node's log for crashes | `only_farewells_are_no_complaints` |
| The PANIC for lack of space | On any node at any time, if the plan had a `NoSpace` | Only on the node that was struck, in that episode | `a_panic_is_excused_only_where_and_when_space_was_lacking` |
| Clients' errors | All but classes XX and 23, and cancels. Three probes recorded none | All are recorded. One that no fault explains is a `SpuriousError`. Every probe must pass once more after the last fault | `an_error_that_no_fault_explains_is_found` |
| Generated queries | Any number of errors that only PostgreSQL gives, or with another code | Each of four excuses has a bound of its own, within the old 2%. Four fifths must give rows, where it was half | `errors_that_we_miss_or_get_wrong_must_be_rare` |
| `bench` | A run in which the row store gave only errors, and lost changes of price | Both fail it | `a_job_whose_every_comparison_ends_in_an_error_fails` and `a_change_of_price_that_is_lost_fails_the_job`, which failed before |
| SIGXFSZ | The harness ignored it for the nodes | Mended before | |
| Plan 840102 | It failed, and was no test | [Mended](B1-a-bystander-on-a-small-disk.md) before | `seed_840102` |

**What stays, and why.**

- "Because of crash of another server process" is still a farewell, since a test's own kill can reach a backend before the postmaster. The logs tell the two apart.
- SQL does not say which values a plan computes, so the two endpoints may differ in whether a bad value is met (docs/sql.md). The bounds are the rates in 10,000 queries and
  four standard deviations, so that a change to the grammar, which draws all queries anew, does not fail by chance. They catch a rise, and no single query.
- An outage's errors (57P03, a lost connection, classes 53 and 58) are allowed at any time, since a busy machine causes them too. Beside a job alone they are not, for the bystander.
- A cancellation in `bench` toggles a booking, so a lost one cannot be counted. The audit sees one that is lost in part.

**What then failed.** Nothing in the system, in one run each of 19 kept plans, the workload under eviction and 11,500 generated queries. The list of errors
at first lacked a table that is missing at a position from before it was made, which is right.

**Cost.** A run with probes is a few seconds longer.

**Checked independently.** By reading, each check is at least as strict as before. The generated queries have fixed seeds, and the run of 1,500 used 5, 10, 1 and 0 of its 17, 18, 6 and 5 excuses.
One claim was not true: the ordinary clients recorded no error of a login. Now they record a refused password, role or database, and still no other. The test is
`a_client_whose_login_is_refused_records_that`, which failed before. Plans 3, 6, 10, 12, 505 and 701 then passed once each. That mend was checked independently, by reading: it only records more.
The checker takes 72000 at `latest` for spurious, though docs/limits.md allows it after a query node has stood still for 15 s. Plan 9 pauses one for 12 s. That was not seen.

**An allowance for it, undone.** 89da5f2 measured each pause of a query node, and allowed that error after one of 14.5 s or more. An independent reading found it as strict for every kept plan,
but **not for drawn plans**, in which one fault in 43 lasts 35 to 45 s. So it was undone, by one who had not written it. The harness is again, to the byte, what it was before 89da5f2:
72000 outside the past is a violation on every plan (`an_error_that_no_fault_explains_is_found`). The checker of a6a0212 allowed it everywhere, and found no error that this one allows.

Could a kept plan now fail by chance? Plan 9's pause would have to stretch by 2.5 s, the position to expire, and a statement to need a deleted file that the node has not cached.
A plan with pauses of 16 and 35 s, a retention of 2 s and compaction throughout was run once, at a load of about 100. No read at `latest` or `available` got 72000.
A drawn plan could still meet that documented error, and would be reported.

**The generated comparison, corrected.** It failed on the seeds 7322000..7370000. In four queries PostgreSQL's bad value had the code 0A000, which the test took for an error of form. In three we met another bad value first.
In one (7367953) `'NaN'::numeric::int` stood behind a `FILTER` that is always null, which docs/sql.md lets protect it; where a row passes the filter, we fail as PostgreSQL does.
Four such messages now count as bad values, under the same limits. In 72 more each side met another error first, where 51 were allowed. PostgreSQL is now asked again row by row, and only
those for which it never gives our code need that excuse: 16. No limit was changed, and the seeds pass. An independent reading found it less strict than just before ([W26](W26-answers-in-place-of-errors.md)), so **it was undone**, and those seeds fail again.

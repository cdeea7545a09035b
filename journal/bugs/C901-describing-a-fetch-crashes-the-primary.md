# C901: on 18.6, any role crashes the primary by describing a `FETCH` (open)

**Who found it.** Independent testing of the clients and connectors, whose [report](../report-connectors-at-6473b158.md) has more.

**How it showed.** A `FETCH` is prepared, its cursor ends, and the statement is described. The backend dies of SIGSEGV, which ends the term. Stock 18.6 crashes too, and 15.20 does not.

**Cause.** Presumably PostgreSQL only asserts that the portal exists.

**Fix to try.** Refuse that Describe in the shim, or require a minor release that has the fix. None has been tried.

**Test.** `primary/described_fetch_crashes_the_primary.sh`, which is expected to fail.

# B472: on 18, a replica's conflict was called a cancel

**How it showed.** Readers under load got 57014, "canceling statement while it waits for a page", though nobody had cancelled them ([journal 435](../435-replicas-and-offload-checked-independently.md)).

**Cause.** 18 reads in a critical section, so the shim gives the read up first and lets PostgreSQL raise the interrupt's own error afterwards. A backend in the replay's way does so for any interrupt.
If that one ends nothing, as the replay's signal to look for deadlocks, the shim's stand-in came through.

**Wrong guess.** A conflict over a lock gave 40001 in every try, since its signal does end the statement. It took a pinned page and a delay beyond `deadlock_timeout`. Which interrupt it was under load is not known.

**Fix.** In the replay's way, the stand-in is 40001.

**Test.** `replicas/conflict_is_called_a_cancel`, which fails at cc54789b.

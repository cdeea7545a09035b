# U7: a login waited for ever on a dead connection

**How it showed.** The gateway's connection to the primary died without a reset in the middle of a password exchange. New connections worked, and that client got no answer.

**Cause.** Only visits were watched. The primary is asked about a backend by its cancel key, which came at the login's end.

**Fix.** The challenge carries the key, so a login is watched as a visit is. A dead backend is ended, and the login goes on in another ([B14](B14-silent-logins-keep-clients-out.md) has how).
Three more waits have a bound. A whole login has a minute. A login that waits for a place or for PostgreSQL ends when its client leaves. And a session that is owed a reply ends with 08006
if the primary cannot be asked and has answered no new connection for a minute, where it used to wait for TCP.

**Test.** `gateway`: `silence::a_login_whose_connection_dies_is_answered`, seen to fail on 8ccbaf1. The script passes. The last bound has only the unit test
`silence::tests::a_wait_for_a_primary_that_is_out_of_reach_has_an_end`, and the other two have none.

**Cost.** The pooling protocol is now version 6. A login that waits for a lock for over a minute gets 53300.

## Extreme boots, and a huge commit record

The tests take shortcuts through a small C library.

### A very old prepared transaction

**How it showed.** With 50 million transactions since a prepared one, a boot wrote 191 MB to `pg_subtrans`. At two billion that is 8 GB, which must fit the disk
and the minute that a start may take. Only a primary that has booted can end that transaction.

**Cause.** PostgreSQL's start writes a page of zeros for each 2,048 transactions since then, and opens a file for each.

**Fix.** The shim makes holes instead, a file at a time. At two billion a handover then took 6 s, on a busy machine, and the transaction committed with its subtransaction.

**Test.** `failover/extremes::a_boot_writes_nothing_for_the_transactions_since_an_old_prepared_one`.

### A commit record of 1 GB

**How it showed.** 33 million invalidations made a record of 528 MB, whose commit took 6.5 s. That is about as many as PostgreSQL keeps of one kind.
It keeps two kinds, and subtransactions come on top, so 1 GB is within reach. That size, which ends the incarnation, was not reproduced.

**Fix.** A transaction with more than 256 MB of invalidations (16 million) is refused at its commit, with 54000. So is the release of a subtransaction
past 256 MB of ids (67 million), since an abort's record lists those too and cannot be refused.

**Test.** `failover/extremes::a_commit_whose_record_would_be_huge_is_refused`. The second limit has none: it takes many minutes to reach.

**Cost.** Such transactions are refused. One that changes the catalogs copies its invalidations once more.

### Over 4 GB of multixacts

**Cause.** By reading: a pageserver's snapshot was one note of a layer, and a note's size has 32 bits.

**Fix.** A snapshot of more than 4,000,000,000 bytes is written as several notes. Smaller ones are as before. An earlier version finds such a snapshot malformed.

**Test.** `layer::tests::a_snapshot_that_no_note_can_hold_comes_back_whole` in the pageserver, with small notes, as in all its unit tests. It uses the new functions, so it cannot
be run against the old code. **No boot of that size was run**: each pageserver and the primary hold the state several times over, which takes tens of gigabytes.

**Checked independently.** The three mends were read against PostgreSQL's use of those files and hooks, and nothing was found. A cluster was given 130 million members of multixacts, 635 MB, which is as much as
the memory at hand allowed. In a debug build on a busy machine a handover then took 11 s and a whole restart 19 s, and members and rows read rightly. The primary's supervisor took up to 1.3 GB, and the pageservers 2.0 and 5.2 GB.
At that ratio 4 GB of multixacts needs over 30 GB on a pageserver.

**No expected failure.** For that reason no short script can try it, and the failure itself has never been seen. A smaller boot works, so it would show nothing.

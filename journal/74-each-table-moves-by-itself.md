# Each table moves by itself

## The problem

A query node moved all tables to the next position in one step, and a query waited for that step. So an `UPDATE` of
5 million rows in a table that nobody read denied every analyst fresh answers for 25 s on small VMs, and one JSON
document did it for over a minute. Logins waited too, since roles come with the step. This was found from outside.

It got past us because we knew of it. `docs/limits.md` said "`latest` waits for them whatever table it reads", and we
took a limit that is written down for a limit that is acceptable. No test had one table in trouble and asked about another.

## Options

None of the first three was built. They were decided by what each needs to be right.

- **A stream for each table.** With 20,000 tables that is 20,000 questions for each step, nearly all of them answered
  "nothing".
- **Read a table only when a query asks.** Then the first query after a quiet minute pays for that minute, and 300 analysts
  at 300 positions pay 300 times.
- **A position for each table inside one request.** The pageserver would plan each from its own start. An old start can
  need cold layers, so planning for one table would again hold up the rest.
- **One step for all that is quick, and the rest left behind.** The reader says how patient it is: 4,096 blocks and
  200 ms. The pageserver leaves out the tables that do not fit, the largest first. Each of those then moves by differences
  of its own, which go to the positions of the common steps, and rejoins them when it is level.

We chose the last. The limit on time is what makes it hold for causes that we did not think of: a costly value, a cold
layer, a lost object and a dead worker all look the same. A table that cannot be read is the same case with a reason
attached, so the old rule for failures (left alone until its file or columns change) is gone, and deleting the bad row now
mends the table.

A query still has one position. For a table that is behind, it waits for that table's difference, and then for a short one
from there to its own position. That is the path that reads of old positions already took, so the two became one.

## Millions of subtransactions

The cursor had an entry for each open subtransaction, and went with every step: 5 to 10 GB for 3 million. Above 1,024
entries, neighbours are now merged into a range of ids. A commit anywhere in the range has its blocks read again, so a
range has at most 512 blocks or a 32nd of the table's open ones. Whether anything in a range has committed is found by
comparing pages of `pg_xact`. We did not merge by age, because a small transaction that shared an entry with a large one
would have the large one's blocks read at its commit.

## A step is computed once

Pageservers keep nothing for a reader, and we wanted to keep that. A pageserver now remembers where steps ended in the
last 250 ms, and leads a reader to the next such end. Readers then ask for the same pieces, which are cached by all that
they depend on. With four query nodes, `analytic/isolation` requires that a page is compared fewer than three times for
each change. Each reader still has its step planned, and each replica computes its own.

## The cost

- A table that turns slow costs the others 200 ms, once.
- Moving to a newer cut must know which positions a table leapt over. That is the subtlest part of the follower.
- `available` can go back in time from one statement to the next, when the second reads a table that is behind.

## Wrong guesses

We thought that a leap could be forgotten once a bridge had reached its end. But that bridge is itself a leap. A second cut
inside the same leap would then have doubled some rows until the next cut. No test met it: it was found by an independent
reading, with two cases in which the wrong cut was kept or let go.

We thought that this would be enough. At its first trial, on a busy machine, the untouched table still waited 11 s, and no
step was slow: the pageserver had not applied the WAL. See journal 77.

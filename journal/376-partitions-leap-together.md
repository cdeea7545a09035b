# Partitions that are behind leap together

## The problem

The manual advises partitions, and four years of days are 1,460. On a machine that is short of CPU, a change to all of them outlasts a step, and each became a laggard with a difference of its own.
At e56d42f9 a partition then cost 14 ms of CPU among 300, and 48 among 1,500. At 2,000, other tables lost `latest`.

A profile showed two squares. The query node visited, cloned and dropped all laggards whenever one landed. The pageserver rebuilt a ledger and searched the log in memory for each difference.
And a round of leaps took longer than a step, so when it ended all were behind again.

## Options

| Option | Verdict |
|---|---|
| A persistent map of laggards | Mends the cloning, but neither the visits nor the pageserver's half |
| Give a step more time | Other tables wait for it |
| One leap for all laggards | A bystander would wait for a bulk load, which was [B154](bugs/B154-a-load-of-partitions-holds-up-others.md) |
| **One leap for up to 256 tables with the same columns, with a step's bound on blocks** | Taken. A table that is large, slow or unreadable is left by it, and goes alone as before |

A statement that waits for many laggards shares its last differences in the same way. With 64 laggards or more, the follower also rests eight times as long as it took to visit them.

## Measured

50,000 rows into 2,000 partitions and a `checkpoint`, beside a small table that is written and read ten times a second. Single runs on 22 cores with a load of 60 to 70. The two changes were measured only together.

| | Before, release build | After, development build |
|---|--:|--:|
| CPU of the query node, s | 43 | 2.9 |
| CPU of the pageservers, s | 48 | 3.1 |
| Until published, s | 48 | 22 |

The figures before include making the partitions, which took 1.4 and 3.6 s in the second run. `partitions_that_leap_together_read_the_same` compares with the row store under updates that move rows, open transactions and truncations.

Not changed: the publisher writes a file for each partition, and a leap of tables with no position yet is one for each.

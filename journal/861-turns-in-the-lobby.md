# Turns in the lobby

The lobby must let a crowd of honest clients in, and must throw a flood of silent strangers out at a thousand a second. [C733](bugs/C733-a-crowd-never-got-into-a-replica.md) showed that it did the second to the first.
Only the last option was built. The others were given up by reasoning.

| Option | Why not |
|---|---|
| Throw out only a visitor whose client is silent, as the report proposed | A client with 500 logins under way is itself silent for seconds on each. And each handler would have to say whom it waits for |
| A fixed number of turns, each lapsing after a time | A short time lets a slow crowd pile up again. A long one lets a few dozen strangers a second keep everybody out |
| Renew a turn at each step | A stranger steps too, by one byte at a time |
| **Few turns, which multiply while nobody is admitted** | Chosen |

An admission is the one thing that a stranger cannot bring about. While there are admissions the turns stay few, and grow by one for each quick login. Without any they multiply by eight, and after two such steps the lobby is the old one.

The local store plays its latency before it checks a signature. With turns, that would have limited it to 32 new connections for each latency, so its visitors step aside first.

That leaves one trap. A node that stalls for 6 s gives a whole crowd turns, and then nobody would ever be admitted again. So 16 of those who enter a full lobby may stay for 30 s, and the slow admission of one of them brings the turns back to 32.
At first it only halved them. In the simulation the logins that were under way then took longer than the patience, the turns multiplied again, and 64 of 3,000 clients were in after a minute. Now the lobby waits for as long as that login took, and all 3,000 are.

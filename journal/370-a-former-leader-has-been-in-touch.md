# A former leader has been in touch, and a layout names its zones

**Problem.** After the leader's zone was lost, a crash of PostgreSQL stopped commits for 32 s, against 0.7 s before. A candidate whose connections are new waits 30 s for silent safekeepers, in case a machine has gone back with its memory.
Each campaign opened new ones, so a supervisor that had led a moment ago counted as out of touch. The gateways could not vouch, since one was lost.

| Option | |
|---|---|
| A third primary | 0.8 s in the report. Now advised, but it mends no existing layout |
| Trust a primary that has just led | It may have been paused for any time since, and a machine may have gone back meanwhile |
| Keep the leader's connections for the next campaign | Replies of the old term would reach the new candidate |
| **Let the directory's connections vouch** | Chosen: 0.8 to 1.0 s |

The directory polls each safekeeper for as long as the process runs. Its having seen a leader is not enough, since it notices a break only at its next poll. So it must have been answered to a question that was put *after* the campaign's connection
was first answered. Then that machine has not gone back between the two, and from there on the campaign's own connection tells. The guard is exactly that of a primary which has been waiting.

A process that restarts has no such connections, and still waits. That ends once a spare has replaced the lost safekeeper (371): 5 s, of which 4 are one question to the lost nodes.

**With its app servers.** `log/lost_zone_with_its_app_servers.sh` cuts them off in the middle of transactions on four hot rows, with a primary in each zone, on a machine at a load of 250 to 300.
The other writers were below 90% of their rate for 7 s when the leader's zone stayed. When it was lost, that was 3, 2 and 4 s, and once 29 s. That run's logs were not kept. Its disk was stalling for seconds, and 29 s is this wait:
a survivor that stalls for over two seconds loses its connections, and needs a leader for another 1.5 s before they count. A more patient connection would mend that, and was left unbuilt. One that carries nothing for a long time also
outlives a snapshot that is taken and resumed meanwhile, so it would weaken the guard.

## Zones

`[zones]` maps hosts, so `[machines]` keeps its form and every old layout is valid. A new layout that one zone's loss would stop is refused. A changed one only gets a warning: a cluster that has lost a zone has two, and must be mended step by step.

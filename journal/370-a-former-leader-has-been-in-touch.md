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

## Zones

`[zones]` maps hosts, so `[machines]` keeps its form and every old layout is valid. A new layout that one zone's loss would stop is refused. A changed one only gets a warning: a cluster that has lost a zone has two, and must be mended step by step.

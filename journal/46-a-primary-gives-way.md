# A primary gives way only to one that has offered to do better

## The problem

Only the safekeepers decided who leads. A primary that was cut off from the pageservers, or from the gateway, kept its
lease while nothing could be served, though the other primary could have served everything. And the only way to move the
primary for maintenance was to kill it, and wait for its lease.

## Options

| Option | Against |
|---|---|
| Resign when cut off | If the pageservers are down for all, that throws away the one cache that could still serve, and nobody can boot |
| Ask the other primaries what they reach | A partition that hides the pageservers may well hide them too |
| Let the gateway decide | It is the one that is cut off, and there may be several |
| **Waiting primaries send offers by way of the safekeepers** | Five small messages a second to each safekeeper |

A leader reaches a majority of the safekeepers or is no leader, and so does anyone who could replace it. So that path
exists whenever it matters. A request to hand over, and a wish for other safekeepers, take it too.

## What it costs

`tidemark handover` under pgbench with 16 clients, on a machine with a load of about 120 on 32 cores: 0.42, 0.36, 0.35,
0.42 and 0.41 s from the last sight of the old leader to the first of the new one. `tidemark restart` of ten idle nodes
took 5 s.

A handover does not wait for transactions to finish. Those under way end as in a failover, and one that was committing
may have an unknown outcome. Draining would have to hold back new transactions in every gateway.

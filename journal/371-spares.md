# Spares replace what stays away

**Problem.** Nothing replaced a dead machine. After a lost zone, a reboot of one more safekeeper stopped commits until an operator ran `go-on-without`, and each shard had one replica left.
Neon and CockroachDB replace a node after five minutes, and TiDB after thirty, each by a coordinator. Tidemark has none, and was to get none.

## Safekeepers

| Option | |
|---|---|
| Write the lost one off by itself | It is the one thing that gives up the guard against disks that go back |
| Five voters | They outlast two failures, but a zone of three has two of them, and every commit costs more |
| The spare asks to join | It sees the network from the wrong place, and two spares would race |
| **The leader makes the wish of `safekeepers replace`** | Chosen |

The protocol is safe for any wish, so the decision needs no agreement. It is 70 lines without I/O in the quorum, whose README has the argument. The command's own loop was not reused: it repeats its change on each new roster,
and so could add a spare beside an operator's newcomer. One wish for one edition cannot.

## Pageservers

| Option | |
|---|---|
| A third replica of each shard | It works today, at half as many machines again |
| The choice in the bucket, or passed on by the replicas | A new format, and every client would have to rebuild its routes |
| **Every client takes each spare for a replica of each shard** | Chosen |

A connection already names the shard that it is meant for, and any other node refuses it. So a spare that is idle, or has another shard, is a replica that is down, which costs nothing while another answers.
It decides alone, since a replica too many is harmless. Spares leave eight seconds to each that is better placed, so they seldom take the same shard.

Three places asked *all* replicas, and needed more. A read that every true replica has failed must not wait for a spare. Putting a lost manifest back must hear the spare, but may pass over one of another shard.
And an election without the store, which relies on the pageservers knowing all that is in the bucket between them, cannot ask an emptied spare what it did, so beside spares it waits for the store.

**Spares are not members** in the configuration. As members with a flag, each of forty uses would have had to leave them out, among them founding, restoring and the election's strangers. `Member` is also stored in manifests.

## Measured

`log/lost_zone_is_never_mended.sh`, under load, on a machine at a load of 60 to 100.

| | Before | Now |
|---|--:|--:|
| The leader's zone is lost | 1.6 to 3.0 s | 2.4 s |
| Then PostgreSQL crashes | 32 s | 1.0 s |
| Both spares serve, after `replace_after` | Never | 7 s, with 80 MB. With the default, 305 s after the loss |
| Then a safekeeper reboots | Until an operator acted | No gap |
| Then the only primary restarts | 33 to 35 s | 5.2 s |

The report's script for this had no spares, and struck again within a minute. No design that keeps the guard can pass that: a rebooted safekeeper and one other cannot tell a reboot from a rollback.

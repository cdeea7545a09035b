# The leader changes the safekeepers, one at a time and outside the log

## The problem

A safekeeper whose machine is gone could only be rebuilt under its old name and address, and three could never
become five. Every node counted majorities by its own configuration file, so any edit of those files could make two
majorities that do not overlap.

## Options

Weighed on paper. Only the last was built.

| Option | Against |
|---|---|
| A record in the log, as Raft has it | The log's bytes are PostgreSQL's. The supervisor cannot add a record while PostgreSQL runs, and the quorum does not know what a record is |
| A generation kept elsewhere and an election for each, as Neon has it | Each election is a new PostgreSQL: lost sessions and a cold cache, twice for one replacement. And in our case "elsewhere" would be the bucket, which may be stalled |
| Joint majorities, outside the log | Two sets in every count, for no gain: with one of three dead, both ways need the two that live |
| **One voter at a time, outside the log, as MongoDB has it** | It needs a primary |

[The quorum's README](../crates/log/quorum/README.md#changing-the-members) has the argument. The goal is part of the
roster, so any leader finishes a change, and the command only asks and watches. A configuration file now says whom
to ask first and nothing more. Once all of those are gone, an object in the bucket says where the others are.

## What it costs

pgbench with 16 clients, for 8 s around each command, three times each, on a machine with a load of 110 to 125 on
32 cores. The log was about 100 MB.

| | The command took | Longest gap between commits |
|---|---|---|
| Nothing | | 50, 49, 23 ms |
| Replace a dead member | 1.6, 1.3, 1.2 s | 68, 24, 30 ms |
| From 3 to 5 | 1.3, 1.6, 1.4 s | 55, 26, 30 ms |
| From 5 to 3 | 0.8, 0.6, 0.6 s | 28, 30, 22 ms |

## What was guessed wrong

- We first had two conditions for a step: that a majority has saved the roster, and that it carries the lease. The
  second could be broken only by a member that had heard of the roster from a peer. Waiting instead for a lease that
  was *claimed after* the roster was issued covers both, and needs no new field in an acknowledgement.
- Rejoining looked independent of this. It is not: an incarnation that was registered with one roster's majority may
  be unknown to a later one's, and be taken a second time. So marks travel with every roster.
- The command first deleted a removed member once a majority had the new roster. But a later leader may have been
  elected just before with the old one, and from two members to one it would have waited for ever. The majority must
  also have promised nothing later. This was found by reading, not by a test.

## How far the simulation can be trusted

30,000 storms in which an operator keeps asking for other members (498,216 rosters, 133,439 terms) found no violation.
Then each new rule was removed, and the first 3,000 seeds were run again:

| Rule removed | Seeds that failed |
|---|---|
| A new leader issues the roster again | 2, and only as a stall |
| A step waits until the voters hold what is committed | 1 |
| A step waits until the roster is saved | none |
| Only members with the same roster are counted | none |

As [before](05-forgetting-members-rejoin-as-new-ones.md), random search is nearly blind here. Each rule has a scripted
scenario in `simulation/changes.rs` that fails without it. The rule about incarnations has none.

# A restore begins an epoch

**The problem.** When most safekeepers lose their disks, the cluster must go on from the bucket. The bucket is
not at one position: shard 0's manifest and the archived log move every 10 s, each other shard's manifest moves by
itself, and cuts move faster than either. And whatever position P is chosen, the old nodes may come back knowing
records after P, at positions that the new primary fills with others.

## Telling the histories apart

| Option | Why not, or what it costs |
|---|---|
| Start the new log far ahead of P, in a much higher term | No position is used twice. But nobody knows how far the lost log went, the log would have a hole that stock tools cannot cross, and a pageserver that had applied more than P would still serve it |
| A new cluster id | The id is PostgreSQL's system identifier, and is in every log segment |
| A new secret | It stops old processes, and not old disks under a new configuration, nor a late write to the bucket |
| Copy the bucket to a new prefix | Nothing can mix, but 12 TB are copied before the first commit |
| **An epoch in each handshake, directory, manifest, head and archived run** | One comparison in each of six places, and one line in every configuration |

The epoch is configuration, and is not looked up at each start, because a node must start while the store is away.

## Who may vote first

Formatting a safekeeper makes a voter that knows nothing, so it must happen once and never again. On one machine
the command can see to that. On separate ones we first meant a `--found` flag, but a flag stays in a unit file, and
the next empty disk would vote. So a founder takes a ticket, a conditional create in the bucket. The test wipes all
three founders and starts them again: they wait, as wiped members do.

## What a clean stop is

We expected `checkpoint` followed by `down` to leave the whole log in the bucket. It does not: PostgreSQL logs
running transactions, and autovacuum commits, after the checkpoint returns. Judging such a tail harmless would be a guess.
So `down` wins a term, which settles the records under way, and uploads the rest of the log: one lease and one request.
The note that it did is a local file, because it must be withdrawn before a safekeeper starts, and a stalled store
must not keep a cluster from starting.

## Where the log resumes

The archive used to keep the whole segment before the oldest position, for a restore to copy. With the run that
straddles it, that is up to 144 MB which no retention clears. Instead the founders begin in mid-segment, behind
blank pages, and the link to the previous record comes from the ledger. The archive can now be empty.

## A mistake

The local store answered its status with the epoch that it was started in. It keeps running through a restore, so
afterwards every command took it for down. One test had been restarting it, which hid that.

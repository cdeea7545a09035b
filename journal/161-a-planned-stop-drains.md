# A planned stop drains

## The problem

Independent testing ran an application with 300 connections through a `handover`, and got 102 errors, against 211 for a kill. The leader simply fenced
itself. That cut every transaction under way, some with 08007 (outcome unknown), and ended the first 32 sessions even if they were idle, since those have
backends of their own. For a small application those 32 are all that it has.

## Options

Only the last was built. The others fell to an argument.

| Option | Why not |
|---|---|
| The gateway sends a cut request again | It cannot know whether the first had an effect. The planted bug `no-majority-and-resend` is that design |
| The command pauses each gateway, as with PgBouncer's `PAUSE` | A command that is killed leaves them paused, it need not reach every gateway, and a SIGTERM has no command |
| The shim holds new transactions | By then the request is in a backend that is about to end, and would have to be sent twice |
| A new word in the stream of positions | An older primary would then stop telling a newer gateway how far it has committed, during the very restart that upgrades it. It is also on the commit thread |
| **The leader asks on a stream of its own, over and over** | |

The pause is a level, and not a pair of events: it holds while that term's primary keeps saying so. The [gateway's README](../crates/oltp/gateway/README.md#why-a-handover-is-only-a-pause) has the argument.

Smaller choices:

- **A request is held after it has its turn and its backend.** Held before the queue, all 2,000 that may be queueing would have to run first. And only the backend says for certain which term a request is for.
- **A transaction counts until its reply has passed the gate**, not until its backend is free. Otherwise the fence turns the last replies into 08007.
- **The 3 s count from a transaction's own beginning.** Counted from the drain's alone, one forgotten open transaction or advisory lock would add 3 s to every handover, and be cut all the same.
- **A session with its own backend moves only once the term has ended**, so a handover that is given up changes nothing. It then has another process id. One that has called `pg_backend_pid()` does not move.

It costs two atomic additions for each transaction.

## Measured

`tidemark bench --rate 3000 --connections 300 --analysts 0 --time 7s`, with one handover in each of three runs. The machine was overloaded (a load of 170 on 32 cores), so only the errors are exact.

| | Errors | Longest time without a commit, s |
|---|--:|--:|
| Before (`dedc42e`, a release build) | 91 · 59 · 88 | 0.8 · 0.9 · 0.9 |
| With the drain (a development build) | 0 · 0 · 0 | 1.3 · 1.1 · 0.6 |

The tests are in `gateway/draining.rs`. Three fail on `dedc42e` for the errors that they are about. The fourth, which kills the command, the gateway and each primary
in mid-drain, fails there only because there is no drain.

## What is left

- **A gateway's own restart still closes its connections**, so `restart` gives each session one 57P01, between two transactions. Nothing is in doubt, but it is an error.
  To avoid it, the sockets and the sessions' state must pass to the new process, which may pool by another version; encrypted ones would take the kernel's TLS.
- The first 32 sessions could survive a crash in the same way. The gateway would have to hold a backend's last words until it knows whether the term has ended.
- `node stop` still kills. The fault tests use it for that.
- A leader that gets SIGTERM does not resign, so its successor waits for the lease to run out.

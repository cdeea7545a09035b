# A vanished peer loses its locks in seconds, on its kernel's silence alone

## The problem

Under Kestrel's mix, an app server vanished while the reply to its `UPDATE` of the busiest sailing was under way. Commits fell from 600 a second to none within a minute.

| At e56d42f9 | The row stayed locked for |
|---|--:|
| The client is killed (control) | 0.2 s |
| It has `idle_in_transaction_session_timeout = 5s` (control) | 5.2 s |
| It vanishes after its reply | 76 s |
| It vanishes before its reply | 939 s |
| A gateway is killed (control) | 1.0 s |
| A gateway vanishes | 61 s |

The gateway set only a keepalive, which TCP does not send while bytes are unacknowledged. The shim [looked for that case](bugs/C32-a-peer-that-vanishes-before-a-reply.md), but
waited a minute, and never looked while a statement ran or waited.

## Options

Only the second and the last were run. The others were rejected by reasoning.

| | Verdict |
|---|---|
| `TCP_USER_TIMEOUT` | It ends a live reader whose window is closed |
| Keepalives of 2 s, 1 s and 3 probes alone | They freed a vanished gateway's row in 5.1 s. They miss a reply under way and a running statement, and a short break ends every idle session |
| End a gateway's backends when its control connection is silent for 3 s | That is a process's silence. A starved gateway would lose all its transactions just when the machine is busiest. It does nothing for direct clients |
| `client_connection_check_interval` | It also aborts the request of a client that has shut its side, which is carried out today. It sees only what TCP has already given up |
| The gateway judges by ReadyForQuery who holds something | It would end a bare `BEGIN` or a listener, and miss the advisory locks of sessions that are never shared |
| **The kernel's evidence, and the primary's lock table** | Chosen |

## The design

A peer is silent if nothing has come from it for 6 s **and** TCP has tried in vain, by the rule of [B36](bugs/B36-a-slow-reader-that-lost-packets.md) and [C36](bugs/C36-a-peer-that-hears-nothing.md).
A kernel answers for a stopped or starved process, and a watcher that wakes late finds no failed tries. So this rule ends nothing for starvation. (The older deadlines still do, as was checked independently: a backend that is stopped for 12 s with a request unread loses its client, and a gateway that is stopped for 15 s its open transactions.) The price is that a paused gateway keeps its locks, as a paused client does.

- **In a backend**, a POSIX timer looks twice a second, and rests while the backend is idle and holds nothing. PostgreSQL's own timeouts are all turned off by an error, after which a savepoint's locks remain.
  A request pays a test of a flag, and no system call.
- **In the gateway**, the look is one more branch of a visit that has already lasted 20 ms, and its first system call comes 500 ms later. A queued request registers one more timer.
  On silence, a new question on the control connection has the primary end the backend if it holds or awaits a lock.
  An older primary takes that for the question whether the backend waits for its client, which errs only towards ending a silent client. So the version of pooling stays, and an upgrade keeps its sessions.
- **Queued requests** of a silent client are passed over. Otherwise each wave of them would take the hot row again.
- **A closed window** is probed ever more seldom, up to 2 minutes apart. `TCP_RTO_MAX_MS` bounds that to 2 s while a peer is watched. By TCP's count of tries, that also makes it give up an unacknowledged reply after about 27 s.
- **Why 6 s.** A try counts after a second without an answer, and looks are half a second apart. That leaves the worst case near 8 s, and 2 s of slack.

The rule is written twice, in `liveness` and in `silence.c`, because no Rust runs in a backend. The same tests run against both.
Analysts hold no lock that a writer waits for, only a position, a seat and memory. They get the minute, in place of 15.

## What it did

One run each, on a debug build and a shared machine at a load of about 80, under Kestrel's mix at 720 a second.

| The row was free after | Before | Now |
|---|--:|--:|
| A client vanishes after its reply | 76 s | 6.2 s |
| Before its reply | 939 s | 6.7 s |
| A gateway vanishes | 61 s | 6.5 s |

The cost to the request path is argued above, and was not measured. The tests are `gateway/vanishing`.

## What failed

Looking twice a second, in place of every 5 s, ended the live reader of `reader_that_lost_packets_twice_is_ended`. Its network had healed, but its 7 s ran out in TCP's pause between two tries.
It had passed only by where the looks fell. Now a peer that holds no lock is given one try after its time is up. A holder is not, since that could take 12 s.

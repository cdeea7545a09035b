# Of five ways to make a move cheaper, one is kept

## The problem

Nearly every transaction moves a session into a backend. A profile of the main job gave moving 19 µs of a write's 361, and the shim's hooks, message filter and sequences
another 19. A throw-away prototype with all the ideas below had gained 5%, and 3% more with a Unix socket. The rule was to measure each alone, and drop what gains under 2%.

## How it was measured

The main job's writers flat out on 15, with 400 connections, on nine cores that were divided as 32 are. The machine had a load of 150 to 200, so windows of 0.2 s
that took turns told nothing: two runs gave the same switch +2% and −5%. What worked was to throw the switches every 15 ms in random order, and have each backend add its
own CPU time for a request to the tally of the switch in force. Two tallies with nothing switched then agree within 1%, once 3%. The backends are about 62% of a write.

| A backend's CPU time for a request, in three runs | 10 statements a session | 50 statements, 96 connections | |
|---|--:|--:|---|
| **A name is entered when it is asked for** | +0.7 · −0.9 · 0.0% | **−3.3 · −3.7 · −6.6%** | Kept |
| Statistics are handed in later, and others' counts subtracted | −1.5 · −1.4 · −0.6% | | Dropped |
| The same with nothing subtracted, which is wrong | −2.3 · −2.6 · −2.1% | | The bound on that idea |
| A bookmark in the search for the table of sequence values | −0.2 · −1.9 · −1.2% | | Dropped |
| No read of the socket just after a reply | +0.7 · −0.7 · +0.2% | | Dropped |
| The first, second and fourth together | −2.3 · −4.6 · −2.5% | | |

**The main job gains nothing that could be measured.** The first is kept because a move's cost grew with all that a session had ever prepared, and drivers keep 100 to 256 statements.
Its baseline already had the cheaper hash of a definition's id that came with it. With the three on, no function of the shim had over 0.6% of the backends' samples, and all had 9%: the hooks have no one thing to mend.

The dropped statistics and bookmark, which [journal 340](340-a-write-has-no-large-item-left.md) has since taken up, passed the gateway's conversations on 15 and 18. Try the statistics again on 17 cores: handing in takes a lock
for each table and index, which all backends want, and four cores hardly contend.

## Why a name can wait

Only a statement whose plan is in the backend is deferred, and the plan is reserved for it, so entering it reads no catalog and cannot fail in an aborted transaction. The last session's names
are still removed at the move. So a mistake here can make a session's own statement seem missing, and can never show another's.
A Bind, Describe or Close enters the name that it has. Everything that is not known to be harmless enters all. These ways to a statement need care:

- A statement that is itself an `EXECUTE`. PostgreSQL looks its target up at the Bind, before any hook.
- `log_statement = mod`, which looks up what is executed before the analysis, and would leave a write out of the log.
- Names that are cut at 63 bytes, or converted from the client's encoding, and `pg_prepared_statement` under another name.

The prototype entered all for libpq's Describe of the portal, and so would have gained nothing for most drivers.

## The Unix socket was not built

A throw-away one took a write from 348 to 333 µs, in 24 pairs of windows of 0.4 s: ×0.955, with quartiles of 0.91 and 0.99. That is the largest gain here, and it was measured without batches,
which save most of the same round trips. [Journal 341](341-a-backend-changes-to-a-unix-socket.md) has it in another form. It was left out for lack of time to do these, and to test them:

- The shim asks a peer on a Unix socket for no password, since only a private row store has one. `accept` must give it a loopback address before anything looks.
- Anyone can take an abstract name that is free. The gateway must know whom it has reached before it answers a challenge: by a name made from the cluster's secret and the term, and the peer's credentials.
- A gateway on a primary's machine uses TLS unless the address is loopback. The socket would gain most there, and must then be as sure of its peer as a certificate makes it.
- Tests that cut a gateway from its primary with a proxy or a filter would no longer cut anything, and would still pass.

# A plain loop for each worker: a design, not built

## The problem

After [batches](300-batches-to-one-warm-backend.md) the gateway still takes about 79 µs of a write. A bare relay, with no gate and no luggage, took 29 where the gateway took 86.
Before batches, `perf` put 57 µs in the gateway's own code, 40 in its sending and 14 in other kernel time. Each session is a task with several kilobytes of futures, which are cold whenever it wakes.
A visit sets up a timer, and listens to a channel and to the leader's watch, though it nearly always ends within a millisecond.

## The design

One task for each worker owns all its sessions' sockets in one `epoll`, with a small record for each: the link, the luggage, and a state of idle, waiting, in a backend or held.

1. It reads every client that is ready, and queues the whole requests. Then it forms the next batch from the queue's head, so hosts, tickets and envelopes' copies go.
2. It reads the backends that are ready, and appends each answer to its client's link.
3. Held replies are in one queue for the worker, in the order of their marks. The gate wakes the worker once, and not each session.
4. One timer of 10 ms looks at the oldest waiting request and the oldest visit.
5. Anything else hands the record to today's task until the session is between transactions again: a cancel, a wait of over 10 ms, a long reply, `COPY`, a session that keeps its backend, a pause, a new leader or an heir.
   So no promise needs a second implementation, and `Link::poll_drain` stays the only writer.

It is estimated at 1,200 lines and 40 µs. Neither is measured.

## What could come first

| | Why |
|---|---|
| Let an open transaction's next statements go without `visit`'s timers and watches until it is 20 ms old | They are four in ten of Kestrel's requests, and no batch takes them |
| Count requests in flight for each worker | It is one word that all cores write, twice for each request |
| Keep a session's envelope while its luggage is unchanged | It is made anew for each request, and copied once more into the batch |

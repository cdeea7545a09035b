# B18: a queued request began long after its client had gone

**How it showed.** A client gave up on an INSERT, found no trace of it, and sent it again. The first began seconds later, and both were committed.

**Cause.** Nothing looked at the client while its request waited for a turn.

**Fix.** In `waiting.rs`, the gateway looks at the socket after 100 ms, every second, and once more before it sends the request. If the client has left, the request is dropped.
A client that had shut its side by the first look never meant to wait, and PostgreSQL would carry out its request. That one goes on at once, without a turn.

**Test.** `gateway`: `waiting::a_request_is_dropped_if_its_client_gives_up_while_it_queues`, seen to fail on a6a0212. The script passes.

**Cost.** A client that half-closes later than that, while its request queues, gets 08006. A request of a client that leaves at once is still invisible for 100 ms and the time to get a backend. A close behind more than the sockets' buffers cannot be seen.

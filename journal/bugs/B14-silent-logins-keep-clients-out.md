# B14: silent logins kept clients out of the gateway

**How it showed.** Beside 4,000 connections that named a user and then said nothing, four of nine honest logins had failed after 45 s. Beside 200 new ones a second, six of nine had after 15 s.

**Cause.** The gateway shows PostgreSQL 256 logins at a time, and a silent one kept its backend for 5 s. So 51 a second got a place.

**What was not enough.** Letting the newest go first mended a single flood, and not one that went on. A shorter stay would throw out a client that opens many connections and hashes its password for each.
If the gateway made the first offer itself, strangers would go silent one message later.

**Fix.** A login whose client is silent gives up its backend, after 250 ms if others wait and after 2 s otherwise, and is not ended. If the client answers, a new backend is told its answers so far.
That one asks the same questions, because the gateway chooses the exchange's random bytes (`admit.c`). They are fresh for each client's connection, and PostgreSQL still checks the password.
Silent logins cannot fill the gateway's sessions either: when those are full, the one that has been silent for longest is ended.

**Test.** `gateway`: `security::logins_that_go_silent_keep_nobody_out_and_can_still_be_finished`, seen to fail on 8ccbaf1. It replaces a test that counted the strangers who had no answer yet, since all now get one.
Both scripts pass.

**Cost.** A slow client's login can take three backends in turn. A flood now has the primary start up to a thousand backends a second, as one on its own port has it start 500.
A flood that is faster than that, or than the primary can start them, still delays new connections, as at every port.

**Checked independently** (the first fix). 2,000 honest logins at once, a thread for each, all succeeded in 12 s on a busy machine. From a single thread, 746 of 2,000 were closed during the TLS handshake, which is before
this queue; that was not tried on a6a0212.

**Checked independently** (this fix). Clients whose every message was held for 2.5 s, and 400 at once at 0.4 s, all logged in with TLS and channel binding required. A wrong password and a missing role were refused
as usual after such pauses. The test that was replaced is stricter than the old one. A gateway of this version refuses a primary of a6a0212 with a clear error. Nothing was found.

**What stays open** was not tried. A flood cannot be told from a crowd of clients until each has been given its chance to prove a password, and at PostgreSQL's own port each chance is a process, as on a stock server.
`tests/bugs/security/strangers_hold_the_primarys_processes.sh` shows the latter.

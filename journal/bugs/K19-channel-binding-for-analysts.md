# K19: the analytic endpoint had no channel binding

**Found by** reading the documented limits.

**Fix.** An encrypted login is offered `SCRAM-SHA-256-PLUS`, and one that says it saw no offer is refused. All nodes show clients one certificate, so it holds through a gateway, which drops the offer for a client without TLS.

**Cost.** As with PostgreSQL, a proxy that shows another certificate now needs `channel_binding=disable`.

**Test.** `tests/bugs/analysts/login_cannot_be_bound_to_its_channel.sh`, which fails at 1669b5b.

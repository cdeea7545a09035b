# B903: a vanished client keeps its locks for a minute, if its session is never pooled (open)

**Who found it.** Independent testing of the clients and connectors, whose [report](../report-connectors-at-6473b158.md) has more.

**How it showed.** Under a connection limit or `idle_session_timeout`, or on a replication connection, a row stayed locked for 60 s, where 10 are promised.

**Cause.** Such a backend sends no report at its login, so the gateway takes it for an earlier release, and never asks whether it holds locks.

**Fix to try.** Take the version from the leader's control connection. B767 has the same cause. None has been tried.

**Test.** `gateway/vanished_client_keeps_its_locks_if_never_pooled.sh`, which is expected to fail.

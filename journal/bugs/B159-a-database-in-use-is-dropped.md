# B159: after a handover, `DROP DATABASE` dropped a database that was in use

**Found by** independent testing of the gateway.

**How it showed.** The statement succeeded without `FORCE`, though `pg_stat_activity` listed a session there.

**Cause.** PostgreSQL counts backends, and an idle session has none at a new primary.

**Fix.** `DROP DATABASE` and `ALTER DATABASE ... RENAME` ask the gateways for their count, as a connection limit does, and wait up to 5 s for it to be zero. Copying such a database, or moving it to another tablespace, harms no idle session, and is left alone.

**Cost.** A round trip to each gateway, and a second if no gateway is connected.

**Test.** `tests/bugs/clients/database_in_use_is_dropped_after_a_handover.sh`.

# C49: `import` waited for a frozen primary

**How it showed.** Found by independent testing of the import. Another primary led after 2 s. After 90 s `import` still waited, with a lock on every table of the source.

**Cause.** A frozen primary closes no connection, and only following watched for a new leader.

**Fix.** The first copy and `cutover` have the same watch, and fail within about 10 s of a failover. The draft and the slot are then removed through the new leader.

**Cost.** A handover fails them too.

**Test.** The finder's `import_waits_for_ever_on_a_frozen_primary.sh`.

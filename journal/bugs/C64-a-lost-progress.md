# C64: a lost `progress` stopped `latest`, and then elections

**Found by** independent testing of disks that lose some of their writes.

**How it showed.** One safekeeper lost its writes to `progress` after a dead tail was cut. `latest` was refused, and after a reboot no primary was elected.

**Cause.** It reported the dead log's length under the new term, and others waited for log that never existed.

**Fix.** That of [L78](L78-a-kept-progress.md).

**Test.** `tests/bugs/ledger/lost_progress_stops_latest_and_elections.sh`.

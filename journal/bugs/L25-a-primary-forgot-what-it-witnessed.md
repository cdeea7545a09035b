# L25: a primary was elected again without its own commit

Found by independent review.

**How it showed.** A and C acknowledged and were away for 8 s, so the term ended. A returned on an older disk, and with B elected the same primary.

**Cause.** Each campaign began with no marks. Carrying them over would have mended only this case, so it was not done: the primary need not be a witness at all.

**Fix.** [One rule for a disk that may have gone back](../87-a-disk-that-may-have-gone-back.md).

**Tests.** quorum `last_write_is_lost_with_no_reboot`, which loses the commit without `ImprintHoldsLog`; `bucket/old_disks`, `a_rollback_that_no_node_has_seen_loses_nothing`.

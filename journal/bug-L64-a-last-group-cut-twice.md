# L64: two disks cut a damaged last group that they could have mended

**Found by** independent testing of what the documents admitted.

**How it showed.** One safekeeper was away. The power failed just after a commit, and a bit of it flipped on each of the other two, in different records. Both cut it without a word.

**Cause.** Since [journal 88](88-two-syncs-side-by-side.md), `progress` was synced beside the next group. After a loss of power it lacked the last one, so damage there passed for a torn tail.

**Fix.** `progress` is again synced after the log and before the acknowledgement, on every member.

| Considered, not built | Why not |
|---|---|
| Syncing in a row only while a bare majority follows | A member cannot know whether the third will get this group |
| Keeping the bytes behind a bad record until peers have been asked | Every loss of power would have to hear all members, to tell torn from damaged |

**Cost.** The gain of journal 88 is given up: about 30% of a commit's median there, on a very busy machine. Not measured again. No format changed.

**Tests.** safekeeper `lost_memory`: `two_members_mend_each_others_last_group_after_a_loss_of_power`, which failed without the fix. `tests/bugs/admitted/damaged_last_group_is_cut_on_two_disks.sh` passes.

# L64: two disks cut a damaged last group that they could have mended

**Found by** independent testing of what the documents admitted.

**How it showed.** One safekeeper was away. The power failed just after a commit, and a bit of it flipped on each of the other two, in different records. Both cut it without a word.

**Cause.** Since [journal 88](../88-two-syncs-side-by-side.md), `progress` was synced beside the next group. After a loss of power it lacked the last one, so damage there passed for a torn tail.

**Fix.** `progress` is again synced after the log and before the acknowledgement, on every member.

| Considered, not built | Why not |
|---|---|
| Syncing in a row only while a bare majority follows | A member cannot know whether the third will get this group |
| Keeping the bytes behind a bad record until peers have been asked | Every loss of power would have to hear all members, to tell torn from damaged |

**Cost.** The gain of journal 88 is given up: about 30% of a commit's median there, on a very busy machine. No format changed.
Measured together with all the other fixes, so no share can be given to this one: 2422e60 and 40d8e1d in turn on an idle machine, by the changelog's command.

| In ms | 2422e60 | 40d8e1d |
|---|---|---|
| Commit, median | 3.0, 3.1, 3.1 | 3.4, 3.3, 3.6 |
| Commit, p99 | 11.0, 11.7, 11.8 | 13.0, 12.6, 14.3 |
| Lookup, median | 2.8, 2.9, 2.9 | 3.2, 3.1, 3.4 |
| `demand_now`, median | 25.4, 25.3, 25.3 | 25.0, 25.4, 26.5 |
| `demand_now`, p99 (few samples) | 40, 37, 42 | 47, 64, 53 |

Both held the rate, with no wrong answer.

**Tests.** safekeeper `lost_memory`: `two_members_mend_each_others_last_group_after_a_loss_of_power`, which failed without the fix. `tests/bugs/admitted/damaged_last_group_is_cut_on_two_disks.sh` passes.

**Since then** most groups take one sync, and this script passes unchanged: [journal 335](../335-one-sync-with-a-seal.md).

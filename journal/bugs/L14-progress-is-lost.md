# L14: a safekeeper without its `progress` cut acknowledged log, and voted

**How it showed.** One safekeeper lagged, all crashed, and another had a flipped bit in `progress` and one in its log. Those two
elected a primary, and 200 acknowledged rows were gone.

**Cause.** A `progress` that was missing or failed its checksum was taken for "nothing was synced". So the first bad record
anywhere counted as a torn tail, and the member went on voting with what was left.

**Fix.** With a control file there, `progress` has always been written. If it cannot be read, the member saves that it has lost its
memory *before* it cuts anything, and rejoins like a wiped one. `progress` now has two copies, 32 kB apart, so that one torn
sector on each member at a loss of power stops nothing.

**Tests.** safekeeper `lost_memory`: `a_member_without_its_progress_does_not_vote_with_what_is_left_of_its_log` and
`a_torn_sector_of_progress_on_every_member_loses_nothing`.

**Cost.** One more write to the kernel's cache for each group of appends, and no sync; unmeasured. The first copy is where it was, in the
same format, and the earlier version ignores the second. If a majority loses *both* copies, the cluster stays stopped until a restore,
even if their logs are whole; those logs are then set aside, and used only as far as some member knows them to be committed.

**Checked independently.** A `progress` that is whole but stale, after a real loss of power, beside a damaged record and a member that lagged, still lost a commit. That is U2, and is fixed there.

With the second copy and the saving of `rejoining` taken out again, both tests above fail. A `progress` with one copy, as a6a0212 wrote it, still tells damage:
`progress_with_one_copy_as_earlier_versions_wrote_it_still_tells_damage`.

**Checked independently, among [mixed faults](L3-lost-manifest-restores-nothing.md).** One safekeeper lagged, all were killed, and another's `progress` was removed, cut short, or zeroed in one copy or both. It held. All three were then started.

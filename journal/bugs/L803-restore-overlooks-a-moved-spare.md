# L803: `restore` overlooked a spare safekeeper at another address

**Found by** independent testing of L703's fix.

**How it showed.** As L703, but the restore's file had the spare's name on another machine: it was for new machines, or from before a move. The spare ran with every commit, and was never asked.

**Cause.** The fix passed over a second address of a safekeeper, since the bucket's roster says where each is. That roster lacks just this one.

**Fix.** A safekeeper that the roster lacks is asked at each address that any layout has for it, and the one with most log is used. For a spare, a silent address outranks a blank one, so it is named and counts as at large.

A silent spare that the new layout had dropped was taken for one that had long left, and the old cluster came back and committed. A spare of any layout now counts as at large.

**Cost.** Up to 2 s for each such name.

**Tests.** `tests/regress/restore/restore_overlooks_a_moved_spare.sh` and `restore_leaves_a_majority_with_a_spare_at_large.sh`.

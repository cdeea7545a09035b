# L18: an emptied pageserver adopted another history whose last commit had expired

**How it showed.** As [L16](L16-a-fork-beyond-the-retention.md), but the other history had committed, and the safekeepers' had not. The pageserver adopted it, and was up with no problem.

**Cause.** A commit clears the landmarks. So the comparison began after that commit, and took all before on trust, though the safekeepers had that stretch, with no commit in it.

**Fix.** The last commit is the first landmark. If it lies within the safekeepers' log and that has no commit, the history is another.

**Test.** `bucket/forks`: `an_emptied_pageserver_tells_histories_apart_by_a_commit_that_has_expired`. Without the fix it failed in one run of two. It can only fail if the primary adds no record of its own at the end.

**Cost.** One more landmark in each snapshot, in the same format.

**Checked independently**, by reading alone for missed forks, and none was found. Among [mixed faults](L3-lost-manifest-restores-nothing.md), with many emptied pageservers, there was no false alarm.

Three more forks beyond the retention were then run, and an emptied pageserver noticed each: the other history had ended its prepared transaction by a commit or by a rollback, or only the safekeepers' had committed.

# B830: a branch with a branch could not be deleted once its directory was lost

**Found by** independent testing of the fix for W713, which caused it.

**How it showed.** `delete staging` said to delete `feature` first, and `delete feature` said to ask `staging`, whose configuration was gone.

**Cause.** A lender stood in for a parent only if that one's bucket was gone.

**Fix.** `PARENT/NAME` names a branch's branch, and the refusal says so. `list` never gives such a name, so no clean-up takes one by mistake.

**Test.** `restore/lost_middle_branch_is_never_deleted`.

**Cost.** None.

# W713: a running branch of a branch was listed as unfinished

**Found by** independent testing of the operator's tools.

**How it showed.** In S3 the first cluster listed each branch of a branch as unfinished. Deleting that entry erased a running cluster. `create` with its name and directory succeeded, with old rows.

**Cause.** The loan is in every lender's register, and only the parent's gets the position. Commands took each entry for a branch of their own.

**Fix.** Only the parent lists a branch, and knows it by name: see [820](../820-one-state-for-a-branch.md). `list` mentions the other loans on standard error.
A lender may end one only when the parent's bucket is gone, or its objects would be kept for ever.

**Test.** `restore/live_branch_is_listed_as_unfinished`, and `restore/earlier_releases_branches_go_on`. A Rust test had asserted the two entries of the first cluster's list, and now asserts one.

**Cost.** None. The register's format is unchanged.

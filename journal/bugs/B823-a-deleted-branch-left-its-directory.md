# B823: a deleted branch left its directory

**Found by** independent testing of the operator's tools.

**How it showed.** After a `reshard` in the branch, `delete` left `reshard.lock`, and a new branch there was refused as "not empty".

**Cause.** `delete` removes only the files that it knows, so as to take nothing of the user's. Two commands named their locks by themselves.

**Fix.** `ClusterDir` names those too, and `delete` removes them.

**Test.** `restore/split_branch_leaves_its_directory`.

**Cost.** None.

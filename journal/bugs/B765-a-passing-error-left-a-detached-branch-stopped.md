# B765: a passing error left a detached branch stopped

**Found by** independent testing against a mock of S3.

**How it showed.** S3 answered the deletion of the loan's list with 200, and `InternalError` for its key. `detach` failed with the branch stopped, and a second attempt knew no such branch.

**Cause.** That deletion was tried once, and failed the command. And only the process knew that it owed the branch a start, so a kill after the stop had the same effect.

**Fix.** The list is deleted as other objects are, with repeats, and fails no command if it stays. The file `detaching` says that a start is owed. Any attempt makes it, also after an error, and the loan is returned last.

**Tests.** `restore/passing_error_leaves_a_detached_branch_stopped`, with its fault added to `s3.py`, and `restore/interrupted_detach_leaves_the_branch_stopped`.

**Cost.** None.

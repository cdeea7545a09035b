# L705: `detach` left a branch's own branches on the old bucket

**Found by** independent testing of the operator's tools.

**How it showed.** `main` had the branch `staging`, which had `earlier`. `branch detach staging` succeeded. When `main` was retired, `earlier` was lost, though its parent was whole.

**Cause.** A branch of a branch borrows from each owner directly. `detach` returned only the middle loan.

**Fix.** A loan cannot be returned while one that came through it is left (`Register::check_return`). `detach` looks before it changes anything, and names the branch to detach or delete first.
The write that returns the loan looks again, so a branch that is made meanwhile is not missed.

**Test.** `restore/detach_leaves_its_branches_on_the_old_bucket`, which also follows the refusal's advice.

**Cost.** Branches are detached from the leaves inward, and each copies what it has borrowed.

**Not chosen.** The report would read the middle branch's register. That is another object than the one that is changed, so a `create` could slip between the two.
Moving the grandchild's loan to its parent would need its restart and a new lake, which is most of a `detach`.

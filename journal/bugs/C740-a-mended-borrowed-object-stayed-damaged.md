# C740: a borrowed object that had been mended stayed damaged

**Found by** independent testing of a deployment over time.

**How it showed.** `checkpoint --compact` wrote a whole copy under the branch's prefix. `verify`, `backup` and `detach` went on failing.

**Cause.** Only the process that had written the copy knew of it. Others asked the lender, and the branch's own prefix only after a "not found".

**Fix.** Whoever finds bytes damaged reads them again. So a repeated read of the same part of a borrowed object asks the branch's own prefix first. A new branch of the branch borrows the copy.

**Test.** `restore/mended_borrowed_object_stays_damaged`.

**Cost.** A repeated read of a sound object takes a request that finds nothing, and a look at the deed.

**Not chosen.** Asking the own prefix first every time doubles a new branch's wait for the store. A listing at the start misses a later repair.

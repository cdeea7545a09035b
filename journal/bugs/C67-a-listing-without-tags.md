# C67: nothing was archived in a store whose listings have no tags

**Found by** independent testing of [L23](L23-an-exchange-under-a-request.md)'s fix, which caused it.

**How it showed.** `checkpoint` never ended.

**Cause.** A staged write waited for a listing with the manifest's tag.

**Fix.** There the listing must only show the staged object. Such a store is not protected against every double exchange.

**Test.** The scripts of `tests/bugs/tools` that use `versioned.py`, which failed before.

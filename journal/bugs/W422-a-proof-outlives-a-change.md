# W422, W423: an earlier comparison still counted after a row had changed

**Found by** independent testing of [412](../412-comparing-beforehand.md), before any release had it.

| How it showed | Cause | Fix |
|---|---|---|
| The source renamed a role that a `regrole` named, and the copy's value named nothing | The seal knew that enums and composites change a value's text, and not these | A table that can hold a `reg` type or an `aclitem` has no seal, and is always read whole |
| A superuser deleted a row of the copy through a passing parent with no columns | That parent had no witness, and inheriting from it changed no column | An event trigger counts getting such a parent |

**Test.** `tests/regress/import/cutover_passes_a_row_that_changed_unseen.sh`.

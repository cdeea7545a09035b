# S34: the past opened what a view or a policy closes

**Found by** independent testing of analysts' programs, at 1669b5b.

| How it showed | Cause | Fix |
|---|---|---|
| A view's constants were read from before it had a guard | It still had those constants | A barrier that has changed lends none |
| A field or rows that today's view hides by a name's text | A name that had gone counted as kept | At a named position it does not |
| A policy went by a field that was dropped and added again | Types were compared by their names | By their stored fields too |

**Cost.** After a label or a field is renamed, the earlier past of that table takes the reader's own grant. An open transaction is spared.

**Test.** `tests/bugs/programs/past_opens_what_a_view_or_policy_closes.sh`, which fails at 1669b5b.

**Open.** A function's body calls the overload of then (`analysts/past_calls_an_unmasked_overload`).

# S34: the past opened what a view or a policy closes

**Found by** independent testing of analysts' programs, at 1669b5b.

| How it showed | Cause | Fix |
|---|---|---|
| A view's constants were read from before it had a guard | It still had those constants | A barrier that has changed lends none |
| A field or rows that today's view hides by a name's text | A name that had gone counted as kept | At a named position it does not |
| A policy went by a field that was dropped and added again | Types were compared by their names | By their stored fields too |

**Cost.** After a label or a field is renamed, the earlier past of that table takes the reader's own grant. An open transaction is spared.

**Test.** `tests/bugs/programs/past_opens_what_a_view_or_policy_closes.sh`, which fails at 1669b5b.

## A body that finds another function today

A function whose body is a string has its names looked up at each call. So in the past it called the overload of then, and not a masking one that was made since.

**Fix.** At a named position such a body is refused inside a view that lends, a policy or a definer's function, if a function or a type has since taken a name that is in its text.
A new operator or changed cast that it may use counts too ([B252](B252-a-new-extension-closes-the-past.md)) (`tables/rivals.rs`). The row store already refused these uses.

Closing the old overload was weighed. It would have missed a new rival of one of PostgreSQL's own functions, and refused direct calls, which hide nothing.

**Cost.** After such a change, the earlier past of such a view takes the reader's own grant on its table.

**Test.** `tests/bugs/analysts/past_calls_an_unmasked_overload.sh`, which fails at 0d2f2c1.

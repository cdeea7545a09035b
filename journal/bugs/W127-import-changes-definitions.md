# W127: `import` changed a constant or a view's column, or mixed a newer view in

Found by independent testing. Each ended with exit 0, and now fails with the object's name.

| How it showed | Cause | Fix |
|---|---|---|
| A view with a `tsquery` or `seg` constant had other rows | A dump prints those, and `xml`, with a loss | Each such constant's bytes in the source's stored expressions must be found in the copy's |
| A view's `amount` was the `fee` | An heir's columns come in another order, and the dump had aliases by place | No definition may have a list of aliases for such a table, or a constant of its type |
| A total included a sale that the copy lacked | A refreshed view's rows show in every snapshot | Its file must be the one that the snapshot knows |

The report proposed to refuse every definition that depends on a reordered heir. Most name their columns, and are right.

**Cost.** A source that refreshes a view more often than an import takes must pause that, or refresh `CONCURRENTLY`.

**Tests.** The finders' three scripts.

**Later.** A constant that only holds one of the three types, such as an array, is compared too, without the OIDs in its bytes: `a_constant_that_holds_a_value_which_would_change_is_named`.
Heirs now keep their order ([W142](W142-an-imported-view-swaps-columns.md)).

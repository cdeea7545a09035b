# W142: an imported view swaps columns

**Found by** independent testing of the fix of W127, which missed it.

**How it showed.** An imported view can read another column of an heir, through a function's result, a cast row or a join's aliases. It gave 7 for 100.

**Cause, by reading.** The import's `definitions.rs` looks for the heir's name only before aliases or after a constant.

**Fix.** The heir keeps its order of columns, so nothing needs to be searched for. Its statement in the dump gets one more parent, ahead of the others, that has all its columns in the source's order.
That parent is dropped in the same step. The import fails if an order still differs. This also ends what was left of W102.

| Option | Outcome |
|---|---|
| Search the parsed definitions, and not their text | It cannot see a PL/pgSQL body, or the application's `SELECT *` and `INSERT` |
| Refuse every such heir | Its only cure is to rebuild the table at the source |
| Change `attnum` afterwards | Checks and generated columns have the numbers within their trees |

**Cost.** Such a source is dumped as a directory, with a file for each large object, and `heirs.rs` relies on how `toc.dat` counts a string.

**Tests.** `tests/bugs/again/imported_view_swaps_an_heirs_columns.sh`. `an_heir_keeps_the_order_of_its_columns` replaces a test that expected a refusal and a notice.

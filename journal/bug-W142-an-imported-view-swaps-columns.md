# W142: an imported view swaps columns

**Found by** independent testing of the fix of W127, which missed it.

**How it showed.** An imported view can read another column of an heir, through a function's result, a cast row or a join's aliases. It gave 7 for 100.

**Cause, by reading.** The import's `definitions.rs` looks for the heir's name only before aliases or after a constant.

**Open.** No fix has been tried.

**Test.** `tests/bugs/again/imported_view_swaps_an_heirs_columns.sh`, expected to fail.

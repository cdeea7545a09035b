# W186: `import` gave a partial index of words other rows

**Found by** independent testing of the fixes of W171 and B239.

**How it showed.** The predicate went by the text search configuration, and the writer had another than the database. The import exited 0, and a search missed a row.

**Cause.** Only the words of rows that meet the predicate in the copy are looked up, and a lookup that passed turned off every trial of the configuration. B239's fix widened that from one key to several.

**Fix.** The predicate is also tried by itself, under the other configurations. That alone failed the test: W171's fix had put the wordless configuration in German's place,
and this predicate is false under both others. German is tried again, where a function may go by the configuration. A predicate that only a further language makes true is still missed.

**Cost.** Four more readings of the table for such an index. A predicate that goes by the configuration is refused, even if every writer had the database's.

**Test.** `tests/bugs/import/partial_index_of_words_gets_other_rows.sh`, which failed before.

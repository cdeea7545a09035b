# W186: `import` gave a partial index of words other rows

**Found by** independent testing of the fixes of W171 and B239.

**How it showed.** The predicate went by the text search configuration, and the writer had another than the database. The import exited 0, and a search missed a row.

**Cause.** Only the words of rows that meet the predicate in the copy are looked up, and a lookup that passed turned off every trial of the configuration. B239's fix widened that from one key to several.

**Fix.** The predicate is also tried by itself, under the other configurations. That alone failed the test: W171's fix had put the wordless configuration in German's place,
and this predicate is false under both others. German is tried again, where a function may go by the configuration. A predicate that only a further language makes true is still missed.

**Cost.** Four more readings of the table for such an index. A predicate that goes by the configuration is refused, even if every writer had the database's.

**Test.** `tests/bugs/import/partial_index_of_words_gets_other_rows.sh`, which failed before.

## Other languages

A predicate that only French made true still passed, and so did one with `text @@ text`, which the search for `to_tsvector` missed.

**Fix.** An index that may search text is tried under every configuration that the copy has. One that cannot be used at all, as for Russian stop words in `LATIN1`, is passed over.
Counting the source's entries would be exact, but only for an index that can be looked up.

**Cost.** About 30 more readings of the table, also if its function has `@@` and names its configuration. A GIN index of words pays that only if its predicate calls such a function.

**Tests.** `tests/bugs/import/partial_index_of_french_words_gets_other_rows.sh` and `predicates_that_search_text.sh`, which failed before.

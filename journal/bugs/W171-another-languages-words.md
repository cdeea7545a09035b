# W171: `import` builds an index of words otherwise, if its writers chose another language only for their sessions

**Found by** independent testing of the import's fixes.

**Cause.** The index is looked up only if `simple`, `english` and `german` differ on it (`indexes/words.rs`), and they agree on Cyrillic.

The copy's trial had the same three, so a GiST index was missed as well.

**Fix.** No real configuration decides it any more. The trial computes the keys under one that finds no word, which is made in the trial's transaction and never committed. So an index that goes by the
configuration is refused, in any language, unless its words were looked up. They are looked up if a function's text calls `to_tsvector` or `to_tsquery` without a constant configuration. If that reading misses a call, the index is refused, and never wrong.

Looking every index of words up would be simpler. But the usual wrapper names its configuration, and each cutover would read its table twice more and look up every word, while the writers wait.

**Cost.** An index that goes by the configuration, and [cannot be looked up](B239-sound-indexes-are-refused.md), is now refused in every language.

**Tests.** `tests/bugs/schemas/import_misses_another_languages_words.sh` and `tests/bugs/import/wrappers_of_to_tsvector_come_over.sh`. Both fail on 0d2f2c1.

# W171: `import` builds an index of words otherwise, if its writers chose another language only for their sessions

**Found by** independent testing of the import's fixes.

**Cause.** The index is looked up only if `simple`, `english` and `german` differ on it (`indexes/words.rs`), and they agree on Cyrillic.

**Open,** and not tried. Always looking it up should mend this and a part of B239.

**Test.** `tests/bugs/schemas/import_misses_another_languages_words.sh`.

# B260: `import` refused a sound index of many words

**Found by** independent testing of the fix of [W188](W188-a-dictionarys-other-words.md), which caused it. No release had it.

**How it showed.** 20,000 distinct words under a wrapper of `to_tsvector(text)`, and one unused configuration of the source's own: "could have other entries". 3,000 passed.

**Cause.** With such a configuration the lookup's query has each word of the table. It went to `psql` as one argument, which may have 128 kB. A lookup that fails counts as one that cannot be made.

**Fix.** All such queries go through a pipe. Leaving out the words that are entries anyway would only have moved the limit.

**Test.** `tests/bugs/import/users_configuration_refuses_an_index_of_many_words.sh`, which fails at 3092619.

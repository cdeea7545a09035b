# W188: `import` built an index with fewer words

**Found by** independent testing of the fixes of W171 and B239.

**How it showed.** The writer's Ispell configuration made two words of one, and the database's only the second. The import exited 0, and a search for the first missed a row.

**Cause.** Other configurations' words were sought only where the copy's drops a word. B239's fix widened that lookup from one key to several.

**Fix.** What each configuration of a user's makes of every word is sought too. The built-in ones make one word of each, so a difference there shows as a missing one.

**Cost.** More lookups, if the source has configurations of its own.

**Test.** `tests/bugs/import/index_of_words_loses_a_dictionarys_other_words.sh`.

## Phrases

Words were tried one by one, so what a thesaurus adds for a phrase was not sought. PostgreSQL's own sample shows it, if the text has the phrase's words apart as well.

**Fix.** The keys are also computed under each configuration that has a thesaurus or a parser of its own, and all their words are sought.

**Cost.** One more reading of the table at the source for each such configuration.

**Test.** `tests/bugs/import/index_of_words_loses_a_phrases_word.sh`, which failed before.

# W28, and the second half of U4: a library's configured setting

**How it showed.** With `pg_trgm.similarity_threshold = 0.9` configured, a session that had set nothing searched at 0.3.

**Cause.** The shim found the server's values by pointer, and loading a library frees its placeholders. A later setting at the same address got the value (U4): in the test, `word_similarity_threshold` became 0.9.

**Fix.** They are found by name, so no pointer is kept. A configured value that the library refuses gives the built-in one, as in PostgreSQL.

**Test.** `gateway`: `moving::a_librarys_setting_returns_to_what_is_configured`, seen to fail on a6a0212. The script passes.

**Cost.** None expected; unmeasured.

# U4, second half: a freed placeholder gave another setting its value

**How it showed.** It was suspected from reading. With `pg_trgm.similarity_threshold = 0.9` configured, a pooled session found 0.9 in `pg_trgm.word_similarity_threshold`.

**Cause.** The shim kept pointers to configured settings. Loading a library frees its placeholders, and a later setting can have the same address.

**Fix.** That of [W28](W28-a-configured-library-setting-is-lost.md): they are found by name.

**Test.** `gateway`: `moving::a_librarys_setting_returns_to_what_is_configured`, seen to fail on a6a0212.

**Cost.** None expected; unmeasured.

**Checked independently.** The other pointers to settings were read. `changes.c` follows one only from that setting's own hook, `parameters.c` keeps only PostgreSQL's own, and `remove_last_sessions` loads no library while it has its list.

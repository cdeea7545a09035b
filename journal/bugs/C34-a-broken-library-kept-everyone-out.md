# C34: a library that could not be loaded kept everyone out

**How it showed.** In the check of [W34](W34-a-pooled-session-still-differs.md). With a broken `pg_trgm.so`, every login failed, a superuser's on the primary too, though no database used it.

**Cause.** Every login loads PL/pgSQL, pg_trgm and pgvector, and an error there ended it. A pgvector that was built for another PostgreSQL would have done the same.

**Fix.** The login goes on without the library. A statement that needs it gets PostgreSQL's error.

**Test.** `gateway/broken_library_keeps_everyone_out.sh`, which fails on a9fd914. It needs root, to mount a file over the library.

**Cost.** None. A library that crashes as it is loaded still does so at each login.

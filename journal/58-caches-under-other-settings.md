# What a backend has cached serves only sessions with the same settings

## The problem

Tried from outside, the pool stored 19.49 + 1 as 20.00, because a PL/pgSQL function kept the first tenant's `%TYPE`. It showed one tenant
another's row in 271 of 600 answers, because a plan kept what an `IMMUTABLE` function had read after `SET LOCAL`. And constants followed another
session's `extra_float_digits`. The shim had three lists: of settings that matter, of statements that change them, and of caches, which had one entry.

Our conversations missed all of it. They named the settings that we had listed. And their noisy bystander changed the time zone
between any two lines, which reset all plans and so hid every leak.

## Options

| | Verdict |
|---|---|
| Longer lists | The next sample would be missing too |
| A backend serves only sessions whose history of settings is like its own, and is otherwise replaced | It needs no list of caches. But `SET LOCAL` comes after the backend is chosen, and a connection that serves many tenants has a history like no other, so nearly every transaction needs a new backend: 13 to 16 ms of CPU, measured below, against 1.2 to 1.4. Or each session keeps its own, which is no pool |
| `InvalidateSystemCaches`, as `debug_discard_caches` does | It also drops the copies of catalog rows, which depend on no setting, and misses PL/pgSQL all the same. Not measured |
| **Tell every cache that has registered for invalidations that everything has changed; mark PL/pgSQL's functions out of date** | Chosen |

A cache that is made from the catalogs must register, or DDL would break it. That covers plans, domains' constraints, relations' index and
partition expressions and policies, foreign keys' plans, casts, text search and the search path, without naming them. Of PostgreSQL 15's other caches,
those of regular expressions and formats are keyed by all that they depend on, and those of locales and time zones are reset by their settings' own hooks.
The shim does not compile for another major version until somebody has looked again. A library that we do not know keeps its session, and now also when it is preloaded.

The other two lists are gone. Every setting counts but for twelve. Every setting has an assign hook of ours, through which all routes pass.
Only the birth of a custom setting passes none, so the settings are counted after each utility statement and `SET` clause, and `set_config` drops others' caches unasked.

## The cost

`scripts/bench-tenants`: 200 sessions, 2,000 transactions a second, 32 turns. A transaction makes five round trips, and reads and updates a row through a
prepared statement and a PL/pgSQL function. The figures are the primary's CPU for each in microseconds, in three rounds, with old and new running side by side.
**The machine was shared, at a load of 85 to 135 on 32 cores**, so only large gaps mean anything.

| | Pooled before (not safe) | Pooled now | 200 backends of their own | Processes now |
|---|---|---|---|---|
| Equal settings | 739 · 690 · 570 | 635 · 810 · 626 | 922 · 875 · 916 | 44 · 131 · 72 |
| A schema for each of 4 tenants | 760 · 845 · 803 | 926 · 1,091 · 818 | 982 · 1,212 · 964 | 66 · 171 · 70 |
| A schema for each of 100 | 986 · 947 · 993 | 1,298 · 1,259 · 1,289 | 1,032 · 900 · 1,071 | 67 · 68 · 74 |
| `set_config(…, true)` and a policy | 711 · 814 · 744 | 1,182 · 1,311 · 1,398 | 944 · 1,085 · 665 | 96 · 52 · 64 |
| `SECURITY DEFINER` with a `SET` clause | 613 · 656 · 761 | 1,115 · 1,149 · 1,344 | 1,068 · 1,074 · 966 | 99 · 63 · 65 |
| A new backend for each transaction | | | 14,373 · 13,089 · 16,305 | |

So equal settings cost what they did. Making everything again adds 300 to 650 µs to such a transaction, and both designs still pool. The gateway prefers an idle backend
that is warm for the session's settings, which helps with a few tenants, and counts the other moves in `tidemark_gateway_cold_moves_total`.
One backend's memory stayed at 4.8 MB through the last three quarters of a run of 50,000 such transactions.

A function with a `SET` clause pays though all its sessions are alike. A function that calls no other could be spared, but that would be a list again.

## The test, and our wrong guess

`gateway/generated.rs` draws settings and values from `pg_settings`. Four sessions come by them at login, from a role or database, by `SET`, `SET LOCAL`, `set_config`, a
`SET` clause or `SECURITY DEFINER`. An `IMMUTABLE` function that reads them is planted in every kind of cache. Each conversation is held on backends of their own, then in one backend
that another session has always just left, then with a change of backend before every line. After a session changes its settings the catalogs are touched, in all three, since a
backend of its own would otherwise go on with its own stale plans for as long as chance allows.

The old code fails all 8 conversations of the short run, in both pooled forms. **Our first version failed 6 of them.** It dropped caches when a session moved in, and we had not seen that
a session with equal settings can move in and then `SET LOCAL`. They are now dropped at that moment too. With any one of five parts taken out (the callbacks, relations, PL/pgSQL,
the role, remembering a change), the short run fails. 340 conversations under four other seeds, which draw every setting several times, found no difference. `make test-pool` runs 240.

## Also mended

- A prepared statement's text was parsed again under the session's `standard_conforming_strings` of the moment. It is now always parsed by the standard, and a session that writes otherwise keeps its backend.
- Another session's custom setting was hidden by a suffix, so a library that reserved its prefix warned of it. Hidden settings now have no name.
- A session that had used PL/pgSQL or pg_trgm could not `SHOW` its settings in the next backend. Those libraries now follow it.

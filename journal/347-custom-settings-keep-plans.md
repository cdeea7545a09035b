# A custom setting's change keeps the plans that cannot hold its value

**The problem.** Applications name a tenant with `set_config('app.tenant', …, true)` in every transaction. Each such change had the backend's plans and functions made anew ([journal 58](58-caches-under-other-settings.md)).
Of seven common mixes that was the furthest behind stock PostgreSQL ([journal 345](345-a-sleeping-backend-lends-its-turn.md)): 4,468 transactions a second against 17,857, on 256 connections.

**The choice.** PostgreSQL reads no setting that a user has made up. Only users' code does, and its outcome is kept in two cases: an `IMMUTABLE` function is folded, or a domain's check has passed a literal.
So a backend passes over such changes until it first looks up or runs an `IMMUTABLE` function that is neither built in nor in C, or reads a domain's value from text. From then on it does as before, for good.

**What it gained.** 13,181 a second, in a single run on the same ten cores.

| Not chosen | Why |
|---|---|
| Heed them only where a function is in fact folded | That happens in the planner, in indexes' expressions, in partition keys and in domains. A list of such places is what journal 58 gave up |
| Begin afresh after each drop of the caches | A running statement keeps what it has |
| The same for `SECURITY DEFINER`, at 13,910 against 34,843 | A function's compiled form depends on the role and the path, through `%TYPE`. It would need a cache for each role |

**The cost.** A generic plan that was chosen by one tenant's estimates serves the others, as on one connection that serves many tenants.

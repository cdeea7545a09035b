# B315, B316, B317: extensions push ordinary queries off the engine

**Found by** a trial of e56d42f9 with an ERP, PostGIS and pgvector. After `CREATE EXTENSION postgis`, `count(DISTINCT ref)` of a million rows with no geometry went from 0.5–1.0 s to 5.4–8.5,
as did 39 of the ERP's 186 queries. All five indexed spatial queries were refused. A dbt model over a table with an unused `vector` took 7.5 s, and 0.9 on the primary.

## B315: a cast from text

**Cause.** Any implicit cast from an argument's type refused a call that did not take exactly that type.

**Fix.** PostgreSQL uses a cast only to reach a parameter, and never chains two. So a cast to a user's type counts in two cases. A user's routine of that name may fit all the arguments by it,
with as many exact matches as the function that we chose, which is PostgreSQL's first test. Or another argument has the cast's target, which may then be their common type. A cast to a built-in type refuses as before,
since our table of functions lacks the signatures of types that we do not compute on.

The new rule also looks at arguments that match exactly. The old one did not, and took `repeat(text, integer)` for a call that a user's `repeat(ltree, smallint)` makes ambiguous.

**Wrong guess.** An array of an unreadable type does not say what its elements are, so at first any cast could lead to one. With both PostGIS and `ltree`, `tags @> '{a}'` was then still refused. The array's name tells enough.

## B316: a spatial index

**Cause.** The row store lets a volatile C function be looked up only if no query can call it, and looked for `internal` in the first parameter alone. PostGIS declares `(bytea, internal)`, and leaves those volatile.

**Fix.** Any parameter counts for a look-up. Where the executor calls the function it must still be the first, since on 15 a query can pass a null for `internal`.

## B317: an unused column

**Cause.** `*` refused an unreadable column at once, and so did the list of names that a view has for it.

**Fix.** A select list hands the column on, and needs the privilege on it. Every query refuses such a result by default, but for one in `FROM`, `WITH`, `EXISTS` or a view. Naming it anywhere else is refused as before.
It stays a column of bytes, which the planner drops. A null in its place would have made any overlooked use a wrong answer.

## Checked

1,580 queries, the differential scripts' and each operator on each type, ran in a database with 17 extensions and in one without. None had another answer than PostgreSQL's. e56d42f9 refused 172 only because of the extensions.
What is left resolves to an extension's routine or is ambiguous, but for `text(x)` written as a call beside PostGIS, and `gen_random_uuid()` beside pgcrypto.
On 18, indexed queries of pgvector, `pg_trgm`, `ltree`, `hstore`, `btree_gist` and `intarray` gave the primary's answers from the row store.

**Tests.** `query/postgis_keeps_queries_from_their_answers`, and `analytic/extensions.sql`.

# W15: what a tenant defined changed others' views

**How it showed.** With a domain named `citext` and an operator on it, `LIKE` ignored case in everybody's views.

**Cause.** A view is bound again from SQL, and the routines of `citext` take part. They were known by a type's name and by oids near its own.

**Fix.** Each way from a user's definitions into a view's meaning was followed, and four were open.

- The type must be a base type, which only a superuser can make. The binder checks that too, since a catalog in an older cut has the old judgement.
- A routine must have that type's owner. The extension is trusted, so a tenant can install it and add an operator within the same oids; but its own objects are a superuser's.
  A cast has no owner, so its other type must be built in.
- A tenant's implicit cast from `integer` got other people's calls of `count` or `concat` refused. A view's calls are resolved already, so it no longer counts there.
- `IS DISTINCT FROM`, `NULLIF`, `CASE x WHEN` and comparisons of rows were written without a look at their operator. A view that had been given a user's `=` was answered with ours. It is refused now.

Reading `pg_depend` would say exactly what is the extension's, but it is among the largest catalogs, and every pageserver would keep it.

**Left.** A tenant's domain still gets `pg_typeof` of an expression refused, and an implicit cast some calls outside views. Both are errors, not other answers.

**Test.** `analytic/access`: `nothing_that_a_tenant_defines_changes_anothers_view`.

**Cost.** None measured. No format changes.

**Checked independently.** A view of 39 expressions kept PostgreSQL's answer, under three search paths, while a tenant defined tables, enums, composites, ranges, domains named
as built-in types, collations named `C` and `default`, functions, aggregates, operators on `citext`, and implicit casts. Outside views, a tenant's implicit cast from `integer` still gets `array_agg` and `||` of
integer arrays refused.

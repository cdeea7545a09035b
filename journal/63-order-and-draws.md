# What SQL leaves open and PostgreSQL does not

## The problem

Four of the wrong answers had one cause. We rewrite queries freely, by what SQL promises, and users rely on what PostgreSQL does.

- It runs the set-returning functions of a select list after `ORDER BY` and `DISTINCT ON`, unless those need them. We ran them
  before, so `DISTINCT ON` kept one element of each array.
- It keeps a sorted subquery's order among the ties of whatever sorts it again. We did so only for a window with no keys.
- It computes `random()` once for each row. We computed it once for each grouping set.
- It runs a subquery only for the rows that reach its branch of a `CASE`. Ours is a join below the `CASE`, and failed for the others.

The generator had avoided whatever depends on order or chance, so that it could compare answers.

## The mends

**Order stays a list of keys.** We could have relied on operators to keep their input's order, but DataFusion does not promise that,
and a decorrelated subquery has no such order. So a sorted subquery's keys are added behind those of a later sort, and rows made
from one row are sorted by its number and their own. Where a window must still know its peers, it uses our own frames.

**A volatile call has an identity.** Computing it below the grouping sets would have mended the sample. But any rewrite that copies
an expression can do the same harm. `avg` is a sum over a count, so `avg(CASE WHEN random() < 0.5 THEN 1 END)` drew twice too. Now
every copy of a call carries one id. Aggregates and windows compute each id once, and a finished plan that would compute one in two
places is refused with 0A000.

**A subquery has a guard**: the conditions of the `CASE` branches above it. Only rows that pass it ask the subquery. A guard
that itself reads a subquery needs another round of joins, and gets three at most. A subquery that is not correlated is still run
whole, but for its select list.

## The test

The grammar now has these shapes, each written so that only one answer is right: sorts without ties, or totals that must agree
between grouping sets. On the code from before, 91 of 1,500 queries differ. [docs/sql.md](../docs/sql.md) has the run after.

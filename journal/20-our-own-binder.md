# Our own binder, and DataFusion only to execute

## The problem

In the prototype 72 of 187 adversarial queries got another answer from DataFusion than from PostgreSQL, and settings
mended 7. The differences lie in its coercions, result types and functions, which its SQL front end and logical
optimizer apply everywhere.

## Options

**Patch DataFusion's front end** with analyzer rules and replacement functions. Not built. Whatever we failed to think
of would be answered, and wrongly. Untyped literals and a numeric's display scale are gone before a rule sees the plan.

**Bind to DataFusion's logical plan**, and keep its optimizer. Not built. Each rule would have to be shown to keep
PostgreSQL's answers and errors, at every upgrade. It decorrelates only some subqueries and does not order joins.

**Bind to a small plan of our own**, from PostgreSQL's real grammar, and give DataFusion a finished plan. Chosen.
Whatever we failed to think of is refused. With few operators, general decorrelation, moving filters, ordering joins and
dropping columns take about 750 lines together.

## The cost

- We own an optimizer. It knows only row counts, and it computes a correlated subquery for each distinct value of its
  parameters by reading the outer tables twice.
- Functions are ours to write. A macro makes each signature one line and one loop over the batch, without SIMD.
- The parser is C, and its bindings need `libclang` to build. It recurses without a limit, so a statement's depth is
  bounded from its tokens first.

## A detour

Tables that imitate `pg_catalog` were written and removed before they ran. They could not show defaults, indexes or
constraints, and a read-only PostgreSQL at the statement's position can.

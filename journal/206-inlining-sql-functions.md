# Inlining SQL functions

## The problem

A one-line function such as `usd(amount, currency)` was refused, and so was each view that used it. The row store now answers those, but at row speed.

## Options

**Substitute in the parse tree.** The body's names could capture the arguments', and an argument would be typed anew at each use.

**Substitute while binding.** Then `f(a)` and its body are equal, so `SELECT f(a) ... GROUP BY a + 1` is accepted, and `f(count(*))` with an unused parameter is no longer an aggregate.

**Keep the call as one node until constants are folded** (chosen). Grouping and collations see what PostgreSQL's analysis sees. A body that reads tables becomes a subquery, and one that
returns a set becomes a lateral query, so the existing decorrelation does the rest.

The catalog keeps each body, and the primary counts it against its owner's limit. Only signatures without domains or polymorphism qualify, since a view's call is resolved again from its arguments' types.

## Figures

Sums over 2 million rows. The development build, on a machine with a load of 115 on 32 cores. Single runs.

| | ms |
|---|--:|
| `amount * 0.8` written out, the first scan | 93 |
| The same as a function | 58 |
| `amount * rate(currency)`, where `rate` looks up the latest of 90 rows | 367 |
| `usd(amount, currency)`, with the product inside the lookup | 1,868 |

A subquery is run for each combination of its parameters, and the last had 300,000 of them. So where the result is null whenever the one value that it takes from the table is, the arithmetic
now stays outside (`Rel::leave_out`). That gained nothing at first, since `numeric` arithmetic was not marked as strict.
With that mark the last two take the same time: 914 and 903 ms in one run, at a load of 330.

Seventeen scripts of PostgreSQL 15's regression suite, among them `rangefuncs`, `create_function_sql` and `polymorphism`, had no wrong answer in 1,745 queries.

## Wrong guesses

- Keeping the call whole was meant to match PostgreSQL everywhere. But 15 inlines before it finds the keys of grouping sets, so `k + 1` is null wherever `plus(k)` is rolled up. The listed
  queries found it. Such a query is refused, and the row store answers.
- Moving the arithmetic outside also took it from under the body's `WHERE kg <> 0`. Independent testing found the division by zero. It now runs only where a row was found.
- A function named as a table was taken for a possible cast, and refused. PostgreSQL leaves composite types out of that rule.

## Functions that run as their owner

`SECURITY DEFINER` with `SET search_path` is how policies' helpers are often written, and at first it sent every query of such a table to the row store. Such a body is now bound under
another role and path. Constants are folded later, for the statement's session, so `current_user` inside it is refused. So are sets and arguments that can fail, since the caller's
expressions could then be moved among the owner's rows. Sets would need a barrier that decorrelation can pass.

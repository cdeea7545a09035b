# Functions of our own, admitted by a test

## The problem

The analytic endpoint must give PostgreSQL's answer or refuse. DataFusion's functions take Arrow's
types, and ours are not those: dates count from 2000 and have infinities, and numerics keep a display
scale. So the question was how to write some 800 signatures and know that each is right.

## The choice

Each function is a line of Rust over one row's values, which a macro turns into a loop over columns.
One test walks the table. It draws arguments from a file of edge values and asks both PostgreSQL and us:
on constants, on columns, and with arguments of other types or of none. It also calls PostgreSQL's
signatures that we lack, so that they cannot resolve to one of ours. A signature that never gives a
value fails, and so does a name that docs/functions.md lacks.

Hand-written cases were the alternative. They cover what their author thought of, which is what the
code covers too. `make test` asks about 45,000 queries, and `make test-functions` about 417,000.

The cost: a loop of calls is slower than a kernel written for one case. Only LIKE with a constant
pattern uses Arrow's own. JSON is scanned as text for each row.

## Two places where a library's answer is not PostgreSQL's

**Regular expressions.** Rust's take the first alternative that matches. PostgreSQL takes the longest
match, or the shortest if the first quantifier is lazy, and then divides it among the groups: `a|ab`
finds `ab`. Admitting only the patterns on which both agree would have refused every alternation in
`regexp_replace`. We ask the library's automata only where a match starts and where a part can end, and
choose by PostgreSQL's rules. Back references and lookaround have no such automaton, and are refused.

**Powers and logarithms of numerics.** PostgreSQL works with about 8 extra digits and rounds. To repeat
its errors we would have to repeat its arithmetic. We round the true value at PostgreSQL's scale, and
refuse if it is within a millionth of a last digit of halfway. So a scan of a million different values
is likely to be refused, and has to use `float8`. That margin is reasoned from the 8 digits, not proved.

## What the test found

- The type `name` has the collation C, in which `é` is no letter.
- `right(text, -2147483648)` is empty in 15.20. The code had followed a memory of older versions.
- `'294276-12-31'::smallint` is out of range, not bad syntax: overflow is noticed first.
- `'{}' @> '{}'` is ambiguous in PostgreSQL, because of types that we do not have.
- `age` of an infinity gives a number of years there. We refuse it.
- Which of 1.0 and 1.00 `mode` gives depends on an unstable sort, so the test leaves such ties out.

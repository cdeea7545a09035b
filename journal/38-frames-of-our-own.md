# Window frames of our own, where DataFusion's are missing or wrong

## The problem

`RANGE` offsets were turned into distances between integers for DataFusion. That cannot express a month, a day in a
zone with daylight saving, or a float, and its frames mishandled null keys (journal 21). All of these were refused, as was
`EXCLUDE`. "The last month's sum" is an ordinary report.

## The choice

The binder computes each row's bounds with the ordinary `+` and `-`, as bytes in the window's order, and one window
function (`lower/frame.rs`) walks them. Nulls, NaN and infinities then need no rule: their bound is themselves. As in
PostgreSQL a bound never moves back, which shows at the end of March, where a later moment less a month can be earlier.
`ROWS` and `GROUPS` frames without `EXCLUDE` stay DataFusion's, since it runs them without holding a whole partition.

## The cost

A partition is held whole. A frame in two pieces is aggregated anew for each row, as PostgreSQL does.

## Wrong answers found on the way, by reading

- `rank() OVER ()` of a sorted subquery took that order for its own, and so told peers apart.
- `pg_typeof(count(*))` dropped the aggregate, and gave a row for each row of the table.
- A recursive query whose later rows had a wider type than its first was answered, where PostgreSQL refuses it. The
  generator found this one.

The grammar had no sorted subquery under a window, and no `pg_typeof`. Scripts now have both.

# Infinite intervals

From 17 on, the least and the greatest interval stand for the infinities. On 15 the same bytes are ordinary values, so no code can tell without the version.

[108](108-answers-that-changed-in-18.md) refused them at each entrance: scans, parameters, views' constants, and every array or composite that could hold one. That looked at each scanned interval,
turned `interval[]` into raw bytes in Iceberg, and still [missed one exit](bugs/W76-infinity-in-iceberg.md). The refusals are gone.

- **Functions** ask the session, `infinity(interval)`. One rule, `infinite_sum`, serves sums of intervals, of a timestamp and an interval, differences and `sum`. Order needed nothing: the extremes already sort first and last.
- **Storage** has no session. A column's form is `IntervalOrInfinity` on 18, which travels with the type into arrays, ranges and composites. Passing the version down would have touched every decoder.
  Printing `infinity` on both versions would have changed what 15 has in Iceberg.

The edge values have both infinities and a neighbour of one, and every signature agreed with 18.6 at the first run.

**What that missed.** PostgreSQL's own test slides a window over both infinities. We failed it with 22008, presumably because a window merges partial sums that no frame needs.
So a sum now notes that it is out of range, and fails only when it is read.

`time + interval` can now fail, so the planner no longer computes it ahead of a condition, on 15 either. An infinite `RANGE` offset is refused, as a float's is.

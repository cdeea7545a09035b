# B164: a year of daily partitions was too many for one subquery

**Found by** independent testing of the engine.

**How it showed.** One correlated subquery, or a `CUBE` of five keys, failed with 54001.

**Cause.** The engine bounds the size of its plans, and that error did not fall back.

**Fix.** Those bounds are refusals, so the row store answers.

**Cost.** Such queries run on one core.

**Test.** `tests/bugs/engine/one_subquery_on_daily_partitions_is_too_many.sh`, which fails at d792f16.

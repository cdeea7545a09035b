# Review of SQL on the analytic endpoint, at a6a0212

The promise throughout is docs/sql.md: "A query gets PostgreSQL 15's answer or a clear error, never another answer."
The oracle is the transaction endpoint. Each script sources `compare.sh`, has a control, and accepts 0A000 as a right behaviour, but for findings 1 to 7, which are everyday SQL.
Each exited 0 when both URLs were the transaction endpoint (two lines were added to the .sql files after that check).
Paths under `DF/` are in the DataFusion 55.3.0 crates. No fix was tried: nothing was built.

## Findings 1 to 6 are of one kind

crates/olap/sql/README.md says "DataFusion only moves rows and compares bits". But all of its *physical* optimizer rules run
(query/src/engine/mod.rs:117, sql/src/query.rs:133-146), and they act on things that they believe about order, constants, uniqueness and
statistics. Several of those beliefs are false. `forget_constants` (lower/mod.rs:318) mends one sample. All six show on plain SQL over tiny tables of integers.

**The fix that I would make for the kind:**
- Name the rules that run, instead of taking the defaults. Leave out AggregateStatistics, LimitPushPastWindows and TopKAggregation, and probably WindowTopN,
  TopKRepartition and PushdownSort, which I saw nothing wrong with but which are not needed.
- Before the rules run, put a pass-through operator below and above every Sort, Window and Limit. It keeps the partitioning, but claims no
  order, constant, constraint or exact statistic, and lets no sort or fetch through. A Sort that is under a Limit or on top then always runs, with all its keys.
- Add a generator of short pipelines to the tests: 1 to 4 layers over three integer columns, of filter, constant column, ORDER BY on some keys,
  LIMIT/OFFSET, window, GROUP BY/ROLLUP, UNION ALL and join, with the order of the result compared. With OFFSET in its subqueries, such a one differed on 121 of 12,764 queries.

### 1. W. An outer sort changes which rows a subquery's OFFSET keeps
`outer_sort_changes_a_page.sh`: 6 of 6 statements, 3 of 3 runs. Breaks "`ORDER BY`, `LIMIT` and `OFFSET`, also of a subquery".
- `SELECT * FROM (SELECT * FROM t ORDER BY id LIMIT 5 OFFSET 5) p ORDER BY id, g` gives **no rows**. With OFFSET 2 it gives 3 of 5.
- `SELECT id FROM (SELECT id FROM t ORDER BY id DESC OFFSET 27) s ORDER BY id` gives 28, 29, 30 for 1, 2, 3. A window, DISTINCT ON or INTERSECT ALL above does the same.

Likely: high. These are paging, and "all but the newest N". The first needs the outer keys to extend the inner ones. The second needs only an outer sort that differs.
Cause: DF/physical-optimizer ensure_requirements/enforce_sorting/sort_pushdown.rs:415 and :300 push the outer sort through GlobalLimitExec with `fetch` but without
`skip` (EXPLAIN shows `GlobalLimitExec: skip=5, fetch=0` over `TopK(fetch=5)`). With no fetch, :527 moves the sort below the OFFSET. Ours: lower/mod.rs:86.

### 2. W. ORDER BY ... LIMIT over UNION ALL or ROLLUP loses its top rows, in some runs
`top_rows_of_a_union_are_lost.sh`: its three statements were wrong 39, 64 and 89 times of 90. 3 of 3 runs.
`SELECT 'a', id FROM a UNION ALL SELECT 'b', id FROM b ORDER BY 1, 2 LIMIT 3` gives b's rows. `... GROUP BY ROLLUP (v, id) ORDER BY grouping(v, id), sum(id) DESC LIMIT 3`
gives 9192, 9191, 9190 for 51000, 50999, 50998. Also seen with `ORDER BY tableoid, id` on a partitioned table.

Likely: high. A label or a priority for each branch is the usual way to write a union.
Cause: a key that is constant in each partition is dropped from the partitions' sort (EXPLAIN: `TopK(fetch=3), expr=[id], preserve_partitioning=[true]`). But the partitions share one threshold
(DF/physical-plan sorts/sort.rs:1001-1078), so one branch's cut-off rejects another's rows. `enable_topk_dynamic_filter_pushdown = false` (query.rs) does not turn that off.

### 3. W and XX000. After GROUP BY, later sort keys are ignored
`later_sort_keys_are_ignored.sh`: 5 of 5, 3 of 3 runs.
`SELECT count(*), g, rank() OVER (ORDER BY count(*) DESC) FROM t GROUP BY g ORDER BY 1 DESC, g` ignores `g`, and with LIMIT gives other rows. `row_number() OVER (ORDER BY n, g)`
gives other numbers. Under INTERSECT ALL it is `XX000 Expects PARTITION BY expression to be ordered`.

Likely: high for rankings. It needs an aggregate as the first output column, and an earlier sort by it (a window, or a subquery's LIMIT).
Cause: an aggregate declares its keys `Unique` by position, and DF/physical-expr equivalence/properties/mod.rs:1156 (`projected_constraints`) maps them by the *target* indexes.
So after a projection, column 0 is unique whatever it is, and :799 takes every later key for satisfied.

### 4. W. count(DISTINCT x) is 1 where there is no row, or only NULL
`count_distinct_of_nothing_is_one.sh`: 5 of 5, 3 of 3 runs. For a constant or NULL column of a view or subquery, or after `x = constant` above a subquery with LIMIT, GROUP BY or a window.
The plan is the literal 1, and nothing is read.

Likely: medium. It must be the query's only kind of aggregate, without GROUP BY.
Cause: the rule AggregateStatistics, and DF/functions-aggregate count.rs:396, trust an "exact" `distinct_count` of 1 that projections and filters claim. Ours: lower/scalar.rs:156.

### 5. W. ORDER BY on a window's min, max or count is left out
`order_by_a_window_result_is_skipped.sh`: 6 of 6, 3 of 3 runs. `SELECT max(v) OVER (ORDER BY id) m FROM t ORDER BY m LIMIT 1` gives NULL for 5. A moving maximum comes in **reverse** order.

Likely: medium. Cause: DF/physical-plan windows/mod.rs:382 (`window_equivalence_properties`) declares such results sorted, with the wrong place for NULLs or the wrong direction.

### 6. W. A LIMIT changes the values of a window over a window
`limit_changes_window_values.sh`: 2 of 2, 3 of 3 runs. A centred average of a centred average gives 28.33 with `LIMIT 3` and 30.00 without.

Likely: low to medium. Cause: DF/physical-optimizer limit_pushdown_past_window.rs:176 takes the greater look-ahead, not the sum. `enable_window_limits = false` turns the rule off.

## Other findings

### 7. W. WITH RECURSIVE ... UNION silently drops rows
`recursive_union_drops_rows.sh`: 2 of 2, 3 of 3 runs. A walk over 7 edges gives 3.
Likely: medium, and hard to notice. It needs three or more columns, and two new rows in one batch that differ only in where a NULL is, such as (1, 2, NULL) and (1, NULL, 2).
Cause: NULLs do not enter the hash, so those collide, and the later one gets its group number last. DF/physical-plan recursive_query.rs:504 (`new_groups_mask`) supposes that numbers
ascend, and drops all new rows between. (The hash's part is inferred from the pattern of failures.) Ours: lower/mod.rs:106.
Fix: give the operator one packed key, or remove duplicates in an operator of our own.

### 8. W. COPY of a table includes its generated columns
`copy_has_generated_columns.sh`: 2 of 2, 3 of 3 runs. PostgreSQL gives `1 7`, and the analytic endpoint `1 2 7`. So an export has shifted fields. Breaks "`COPY ... TO STDOUT` as text, CSV or binary".
Likely: certain for such a table. Cause: statement.rs:184 makes it `SELECT *`. Fix: keep `attgenerated` in the catalog, and bind COPY's column list by COPY's rules, which also mends four lines of `missing_errors.sql`.

### 9. W. Stored settings that change answers are ignored
`stored_settings_are_ignored.sh`: 5 of 5, 3 of 3 runs. With a database's `timezone_abbreviations = 'Australia'`, `'2020-01-01 00:00 EST'` is 15 hours off, and with `'India'`, `AT TIME ZONE 'IST'` 3.5 hours.
`quote_all_identifiers` is ignored too. `RESET x`, or `SET x` and then `DISCARD ALL`, lifts the refusal for a stored `array_nulls` or `transform_null_equals`.
Breaks docs/limits.md: "If such a setting is stored for the role, the database or the system, queries are refused until the session sets its own."
Likely: low. Cause: session/settings.rs:179 skips names that it does not know, and :211 clears the mark on a reset too. Fix: list the stored settings that are known to be harmless, refuse for others, and keep the marks of the login for RESET.

### 10. W. Smaller differences: `answers_differ.sh`, with `wrong_answers.sql`
35 of 35 statements, 3 of 3 runs. The file groups them by cause. From the likeliest:

| What | Cause |
|---|---|
| `ROW(a.*) = ROW(b.*)` and `ROW(x) = ROW(y)` take NULLs for equal: 4 rows for 1. In a view, `::record =` has the reverse fault | bind/operator.rs:20 counts arguments before `*` is expanded; pgformat/src/view/expression.rs:112 |
| `citext OPERATOR(pg_catalog.=) 'a'` ignores case | bind/operator.rs:30 drops the schema. Use `Syntax::Builtin` |
| `'2020-01-01 03:00 PM+02'::timestamptz` is 8 hours off | types/src/text/parse/datetime.rs:137 takes `PM+02` for a POSIX zone |
| A prepared statement's literals change with a later `SET TimeZone` or `DateStyle` (PostgreSQL keeps them until its plan is invalidated) | It is bound anew under the present settings |
| A volatile call is made too seldom: `gen_random_uuid(), unnest(...) ... ORDER BY k` gives **duplicate UUIDs**; `random()` in a correlated EXISTS is drawn once, though documented as refused | bind/select.rs:100; plan/subquery.rs:238 |
| Grouping sets give NULL or another value where one key matches a part of an expansion (`x + 0.5` beside `x::int8`; simple CASE, NULLIF, GREATEST), or two parameters are equal | bind/group.rs:113. Match before expanding, or refuse when one key contains another |
| A user's table `pg_am` or `tables`, type `tsquery`, or a type or function that shadows a built-in one, is resolved otherwise | bind/from.rs:133; bind/type_name.rs:21; `with_columns`; `set_config` |
| `to_json` of a range ignores DateStyle | functions/json/build.rs:64 |
| `E'\v'` is a vertical tab, where PostgreSQL 15 has `v` | The parser is 18's |
| `EXECUTE p('é')` under LATIN1 garbles a varchar parameter | session/commands.rs:189 |
| Three lost collations, `set_config`'s order, and three curiosities | See the file |

### 11. W, documented: `STATEMENTS=documented_differences.sql`
3 of 3, 3 of 3 runs. An array of a domain has the base type's array type. In a query on the catalogs, `current_setting('app.tenant', true)` is NULL and `pg_settings` is another server's.
Fix: pass all the session's settings on, or refuse those. Also seen, without a script: in binary, arrays and rows name a domain's base type (documented), and `ROW(1, 'a')` names text for unknown.

### 12. W, mild: rows where PostgreSQL raises an error: `STATEMENTS=missing_errors.sql`
21 of 21, then twice 22 of 22. The one that changes a value: a parameter that is cast to a `varchar(3)` domain is cut short, where PostgreSQL gives 22001.

### 13. C. A recursion without an end of its own never returns
`endless_recursion_never_returns.sh`: 2 of 2 statements, 2 of 2 runs. `... SELECT n FROM t WHERE n NOT IN (SELECT k FROM used) LIMIT 1`, and `EXISTS (SELECT FROM t WHERE n = 5)`, ran until a timeout of 70 s.
PostgreSQL answers at once. It can be cancelled, and a plain filter with LIMIT works. Likely: low; PostgreSQL's manual advises against relying on this.
Cause, from reading: the recursion is the side of a join that is read whole. Fix: hard in general. A bound on rounds with a clear error would end it.

### 14. P. Failures where PostgreSQL answers: `STATEMENTS=needless_failures.sql`
12 of 12, then twice 13 of 13.
- "`CASE`, `COALESCE`, `FILTER`, `AND` and `OR` protect what comes later in them" is false in a join without an equality: `ON d <> 0 AND v > 100 / d` divides by zero.
  DataFusion's ProjectionPushdown takes each side's part out of the guard (`join_proj_push_down_1` in EXPLAIN).
- CASE does not protect the select list of an uncorrelated subquery that has an aggregate or a LIMIT, though the same paragraph says so.
- `FROM t, jsonb_array_elements(j) WHERE jsonb_typeof(j) = 'array'` fails. The documents leave that open, but it is the usual idiom.
- Plain `UNION ALL ... ORDER BY` is refused with "the plan of this query" when a branch has a constant or a column twice. About 1% of generated pipelines were. It is of the kind of 1 to 6.
- `SELECT DISTINCT s FROM a ORDER BY 1 LIMIT 2147483647` on four rows asks for 288 GiB (53200). `enable_topk_aggregation = false` turns the rule off.

## Seen, but not counted as findings
- `(SELECT u FROM unnest(arr) u LIMIT 1)`, correlated, gives an arbitrary element on a table of a million rows. PostgreSQL gives the first. SQL leaves it open, but users rely on it,
  and `configure` in query.rs says that an array must keep its order. `carry_limit` (plan/subquery.rs) numbers rows without an order.
- With `--query-memory 400MB`, some sorts and ordered aggregates of 2.5 million rows fail with 53200 instead of spilling (14 of 32 heavy queries failed so). The error is clear.
- The query node's log had one panic, "inner future panicked during poll", probably from lower/shared.rs when a query timed out. No client saw XX000 from it, and the node lived.

## Suspicions that I could not reproduce
None that I believe.

## What held
About 620,000 statements were put to both endpoints. No node crashed. The only XX000 was that of finding 3.

| What | Statements | Result |
|---|---|---|
| Other projects' test files (3,428 files) | 156,353 | 136,564 the same rows, 18,663 failed on both. Of the rest, I read samples of each kind: refusals, ties, unneeded errors, two overflows of extreme intervals, and some lines of 12 |
| An outside query generator | 2,424 | 475 the same, 1,264 refused, 685 failed on both |
| My generator of nested queries, also as views, and over 1.1 million rows in Parquet and the tail | 18,111 | Findings 1, 2, 3, 5 and 7. No other difference in joins, correlated subqueries, NOT IN, set operations or frames. Two very nested ones passed 20 s |
| My generators of short pipelines | 95,771 | Findings 1 to 5 |
| Random calls of functions, under random zones and styles, also through views | 335,959 | Only `to_json` of ranges, `PM+02`, lenient time literals, and errors in unneeded constants. Patterns, JSON paths, numerics, `to_char` and DST held |
| Conditions pushed into scans, on 26 types with extreme values, in files and the tail | 9,216 | No wrong row. Six needless overflow errors |
| By hand: collations, citext, inheritance, views, large windows and joins, spills, deep values | about 2,200 | As above. All 18 heavy queries that finished under 400 MB were right |
| Parameters, binary results and parameters, cursors, settings and COPY | some thousands, not counted | As above. Besides, small differences in SHOW, in parameters' described types, and in which malformed binary values are rejected |


## A prototype that ends findings 1 to 7
The prototype was throw-away work behind switches, and is not kept. **It overrides the suggestion at the top of this page**, which taken literally passed only scripts 4 and 6.

| Design | Wrong of 20,000 generated pipelines | Scripts that pass |
|---|--:|---|
| Today | 900 | None |
| Switches and a list of allowed rules | 876 | 4, 6 |
| And a pass-through operator, but not above the last sort or between a limit and its sort | 613, all recursive | 1 to 6 |
| **Our own rule in place of EnsureRequirements** | **0**, and none of 140,000 more | All |

The last runs only these, in order:
1. A recursive `UNION` becomes `UNION ALL`, with our own removal of duplicates on both terms.
2. DataFusion's JoinSelection.
3. Skip plus fetch is given to a filter or hash join under a limit, which stays. Without this, an endless recursion with a filter and `LIMIT` times out.
4. From the bottom up, *every* input gets an operator that claims nothing, and each operator always gets the repartition, sort or merge that it asks for. This is 45 lines.
5. EnsureCooperative, SanityCheckPlan and YieldAfterJoins.

On a noisy machine TPC-DS at scale 0.5 had the same 99 answers in 6.0 s for 6.5, and `DISTINCT … ORDER BY … LIMIT` took twice as long. Spilling, cancelling and the
test suite were not tried. EXPLAIN should hide the new operator. PostgreSQL 15 itself was wrong on six pipelines with `ROLLUP`, until their subqueries were materialized.

# W135: four small wrong answers

**Found by** independent testing of analysts' sessions, the guards and the admitted wrong answers.

| How it showed | Cause | Fix |
|---|---|---|
| An unlogged table's size was 0 | The row store has none of its pages | It is refused. In a list of tables it is null, with a warning, since a refusal would break `\dt+` for the whole database |
| `COPY` under policies lacked generated columns | PostgreSQL then copies a query | So do we |
| A NaN in a composite lost its sign in binary | A composite is held as its text | The row store sends composites with floats in binary, unless it cannot run the query |
| A correlated `unnest` lost its order in a join | A join dropped its key | The key outlasts joins, as in a nested loop |

**Cost.** Those composites are read on one core.

**Checked independently.** At first the engine refused both of the last two, which left no answer beside a temporary table that the row store cannot take, and made the join 14 times as slow.
`queries/binary_composite_with_a_float_is_refused` and `queries/joined_array_of_a_large_temporary_table_is_refused` in tests/bugs guard against that.

**Test.** `tests/bugs/analysts/unlogged_table_has_size_zero.sh`, `tests/bugs/guards/copy_under_policies_has_other_columns.sh`, `tests/bugs/answers/nan_in_a_composite_loses_its_sign.sh`, `tests/bugs/answers/joined_unnest_loses_its_order.sh`, which fail at d792f16.

**Geometric values.** If the first 16 MB of a binary result have a NaN that is held as text, the row store is preferred (`session/nans.rs`). Sending all points by it would have slowed plain queries for a rare value.
`tests/bugs/analysts/nan_in_a_point_loses_its_sign.sh` fails at 1669b5b.

**Sums and filters of sizes** passed over the null, and gave a wrong number or too few rows. The null is now given only to a query in which each size is a column or a key of the order. Any other is refused, and told to leave such tables out.
`analysts/sum_of_sizes_lacks_an_unlogged_table` fails at 0d2f2c1.

**The null in a plain list** is now refused too ([272](../272-sizes-and-nans-that-are-not-known.md)). The test is `query/list_of_sizes_lacks_an_unlogged_table`.

## The NaN's sign

**Mended** ([295](../295-a-nan-is-packed-in-a-held-text.md)): the held text keeps the bits. `query/odd_nan_keeps_its_bits_in_the_lake` fails at e56d42f9, as do
`query/nan_loses_its_sign_without_the_row_store` and `query/nan_that_is_taken_out_loses_its_sign`.

Refusing such a NaN had been built twice, and undone twice. The first went by the letters `NaN`, in a text field too ([B234](B234-an-ordinary-nan-was-refused.md)). The second refused only a float that was held as text.
But an ordinary NaN had the same text, and `analytic styles::every_value_is_sent_as_postgresql_sends_it` failed on its points. A third fix withheld the value, and broke `verify` (entry 272).

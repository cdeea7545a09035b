# A test in which `verify` passed over a forged cut

`analytic verify::a_dropped_row_is_named` failed once, since `verify` found nothing. Commit 8ccbaf1 had it wait for the forged count of rows, on the guess that a true cut lay at the same position.

**Checked independently.** The guess holds, and `verify` has no bug here. `drop_a_row` waited until the query node's status named the forged cut's position, which a true cut can have too.

- The old test was run 30 times under load, with both positions printed. It failed 3 times, and those were the 3 runs in which the publisher had got a cut in at the forged one's position.
- With a true cut put there on purpose, `verify` passed. The query node was still giving the true rows: with that test's slow store, it takes a cut many seconds late.
  Once it had taken the forged cut, `verify` failed.

`verify` compares what the analytic endpoint answers. It does not read a cut that no query node has taken yet.

The changed test is as strict: it asks the same of `verify`, and fails if the row is never missed. The wait is now in `drop_a_row`, so the test of `bench`, which had the same race, has it too.
The other forgers hold the publisher first, and read the lake's head or the REST catalog, which asks the store each time.

**The three test edits of 51976e4** only add to what a6a0212 checked, or give it back.

| Test | Against a6a0212 |
|---|---|
| `lane` | The order and the first role's bound are asserted as before. Another role used to be refused at once, and is now refused beyond its share, which is C20's fix |
| `succession` | The test is new since then. The edit adds a refusal |
| `losses` | The six losses at the default retention may now also be answered, if with the right rows. The old demand for an error that names the object stands in the test with a short retention |

The move of the wait into `drop_a_row` was checked independently too: both tests ask what they did, and wait for more.

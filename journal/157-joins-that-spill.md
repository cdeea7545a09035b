# Joins that spill

**Problem.** In 1 GB, `self_join`, `anti_join` and `with_twice` failed with 53200. So did any join whose smaller side, or any shared `WITH` query, outgrew the session's share.

**Decision.** When the held side is refused memory, both sides go to 16 files by a hash of their keys, and the pairs are joined in turn, split again if need be (`physical/join/split.rs`).
A shared query goes on the tape that [windows](155-sorts-and-windows-of-our-own.md) use.

| CPU seconds in 1 GB, measured as there | `self_join` | `anti_join` | `with_twice` |
|---|--:|--:|--:|
| The same split around DataFusion's hash join (the branch `spilling-over-datafusions-join`) | 3.0 | 2.0 | failed |
| **In our own join, with shared queries on a tape** | 2.6 | 2.1 | 2.0 |

`with_twice` also gained filters in its shared query between the two rows, which may be what mended it.

The last partition to arrive joins all pairs. That needs no barrier and holds one table at a time, but uses one thread. Sharing out the pairs is the next step.

**Memory.** DataFusion's operators declare shared buffers many times, so their claims are capped by what the session holds. A join needs several times
what it holds so far, for its copy and its table. So our operators reserve under a name of their own, which is taken at its word.

**`NOT IN` of several columns** compared every pair to learn whether some test is null. Only a null can make it so. It now asks that of the inner rows with a null,
and of the outer rows with one, as a join on that fact.

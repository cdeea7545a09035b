# Fuzzing behind the checksums

## The problem

Every stored format has a checksum, so a fuzzer that changes bytes tests the checksum and nothing else. The
bytes that matter are those with a right checksum and a wrong meaning: from a bug in another node, from a
flip before the checksum was taken, or from a client.

## The choices

- **Enter behind the check**, through a small module `fuzz` in each crate, and not by a flag that turns checks
  off: the code under test is then the code that ships.
- **Instrument only our crates**, with a compiler wrapper, and not with `cargo fuzz`, which would build
  DataFusion again with other flags. The instrumented build took 94 s on a busy machine. The cost: the fuzzer is
  blind inside libraries, except in the generic code that our crates instantiate, and there is no sanitizer.
  An allocator with a cap stands in for its limit on memory.
- **Seed from a running cluster each time.** A corpus in the repository goes stale with each change of format.
  What is kept there is for `make test`, which replays it in about a second.

## What it found

| Target | How it showed | Cause | Why tests had missed it |
|---|---|---|---|
| `view` | Stack overflow | The tree's depth was bounded, but a join's column that names itself was followed for ever | PostgreSQL writes no such tree |
| `manifest` | An allocation of 137 GB | A library's map allocates for the count that the bytes claim | Damage was stopped by the checksum |
| `cut` | Arithmetic overflow | A run of no rows in a file's address map | The writer makes none |
| `arrow` | A panic inside Arrow, within seconds | Its decoder believes a stream's offsets and lengths, and a panic ends a node | The frame's checksum stops damage, and pageservers write sound streams |

Writing the targets showed four more, by reading: a compressed value could claim 1 GB, a layer's block 4 GB and a
frame's header 4 GB before any of it had arrived, and the lake's records had no bound at all when decompressed.
None of the eight gives a wrong answer. Redo, which already had a random test of its own, gave nothing.

We had taken Arrow's decoder for safe because it validates values. Its source shows more ways to panic: an unknown
type in the schema, a short bitmap of nulls, a count of buffers left over. Catching the panic was the smallest change,
but a compressed buffer can also claim any size, and a failed allocation cannot be caught. So `feed::born` requires the very
schema that the reader would write, and checks each buffer's place. The cost, not measured, is to encode one more schema
for each piece. It also knows that no column's type is nested.

## The counts

Each target ran for 90 s on one core of a busy machine, after all those fixes: 18,097,554 inputs, with no panic, no
allocation beyond 512 MB and no hang. That is short. Edges are those of our own crates that were reached.

| Target | Inputs | Edges | Target | Inputs | Edges |
|---|--:|--:|---|--:|--:|
| `arrow` | 2,582,708 | 1,777 | `compression` | 788,680 | 270 |
| `safekeeper` | 2,330,170 | 1,068 | `gateway` | 766,221 | 1,026 |
| `redo` | 1,997,365 | 3,185 | `manifest` | 738,132 | 3,107 |
| `analytic` | 1,992,132 | 635 | `skeleton` | 510,737 | 6,853 |
| `layer` | 1,459,602 | 799 | `log` | 430,682 | 271 |
| `parameter` | 1,433,235 | 4,012 | `datum` | 368,206 | 5,328 |
| `frames` | 1,293,079 | 4,850 | `view` | 183,147 | 2,205 |
| `cut` | 1,173,226 | 4,303 | `page` | 50,232 | 2,439 |

A second run, of 45 s each, tried 9,817,153 more and found nothing. `make test` replays the inputs that caused
the failures above. [The crate's README](../crates/test/fuzz/README.md) lists what is
not fuzzed.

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

Writing the targets showed four more, by reading: a compressed value could claim 1 GB, a layer's block 4 GB and a
frame's header 4 GB before any of it had arrived, and the lake's records had no bound at all when decompressed.
None of the seven gives a wrong answer. Redo, which already had a random test of its own, gave nothing.

Each target ran for 100 or 120 s at a time on one core of a busy machine, which is short. The last such run of each:

| `analytic` | `redo` | `layer` | `compression` | `frames` | `parameter` | `log` | `skeleton` | `datum` | `page` |
|---|---|---|---|---|---|---|---|---|---|
| 2,719,812 | 1,971,274 | 776,414 | 764,535 | 742,971 | 680,668 | 262,951 | 221,617 | 122,589 | 37,305 |

`view`, `manifest` and `cut` stopped at the failures above. Inputs that cause those are replayed by `make test`.

# B267: after an import, planned stops are refused for an unlogged sequence that nobody has used

**Found by** independent testing of the operator's tools.

**How it showed.** An empty unlogged table with a `serial` column was imported. `handover`, `restart` and `down` then refused. 2422e60 does the same.

**Cause.** `import` calls `setval` on every sequence (`sequences.rs`), also one that stands at its start, and that counts as a use.

**Open,** and not tried. The statement could be left out where the copy's sequence has that value already.

**Test.** `tests/bugs/runbook/import_uses_an_unused_unlogged_sequence.sh`.

# S15: a table that took a sequence's name ran its owner's code at the source

**How it showed.** In the check of [S14](S14-a-view-takes-a-large-tables-name.md). Just after `import` had taken its snapshot, an ordinary role dropped its sequence, or renamed its schema, and made a table
of that name with an index. The index's function ran as the source's superuser.

**Cause.** `pg_dump` reads a sequence by a query on its name, and locks none before.

**Fix.** `import` reads the sequences itself (`import/src/sequences.rs`). The query is prepared, which plans nothing, and its locks must be on just those sequences. PostgreSQL would parse it again after a change, so a
setting is then turned off without which it does not parse. Each value goes by its sequence's OID. This needs no privilege and no DDL, and works on a standby.

**Test.** `operating/importing`: `a_table_that_takes_a_sequences_name_runs_nothing_at_the_source`, which failed before. By hand, the same statements ran 5,412 times while two schemas were swapped every 1.5 ms:
2,540 gave the right value, 2,681 failed at the locks and 191 at the second parse. None ran the function. With the setting left on, it ran. A source with 246 sequences, with odd names and extreme values, gave an equal dump.

**Cost.** A session for each 100 sequences, and an argument of `pg_dump` for each; not measured. An import fails if a sequence is locked for 50 s, or if five reads in a row meet a change to a schema.

**Not taken.** `pg_sequence_last_value` takes an OID, but gives nothing for a sequence that has not been called since it was set.

**Checked independently.** Its test was run again. Sequences with quotes, dots, stars, line breaks and accents in their names, an identity's and an extension's gave equal dumps, as a superuser and as the owner,
also from a standby. That a view or another sequence under the name fails at the locks was only read. The fix had broken two kinds of import, and there is no argument for each sequence any more: [B60](B60-import-fails-on-ordinary-sources.md).

Later, 16 whole imports ran while an ordinary role swapped a sequence with a table that had such an index, every 2 to 600 ms. Three came in and the rest failed with an error. The function never ran at the source.

# L7: a failed import dropped a database that it had not made

**How it showed.** A database of the same name appeared while the schema was dumped. The import failed to create it, and dropped
it with its commits.

**Cause.** The import took a name for its own before it had created anything under it.

**Fix.** It fills a draft with a random name and a connection limit of 0, and renames that in one transaction once it is checked.
A failure drops only the draft. An empty database of the name is renamed aside in the same transaction, looked at again when
nobody can reach it any more, and dropped only if it is still empty.

**Test.** `operating/importing`: `an_unfinished_import_is_out_of_sight_and_undoes_only_its_own_work`.

**Cost.** Sessions in an empty database end when the copy replaces it. A database with functions, types or extensions no longer
counts as empty.

**Checked independently.** Of two imports of one database at once, one failed with a sentence and left no draft, and the other's copy was whole.

With the import paused before its end, the empty target got a table, or a large object, or was dropped and made again with a table; and a
database of the name appeared before a SIGTERM. Each time the import failed, dropped its draft, and left the user's database.

**Checked independently, again.** Read only: no way was found to make it drop more than its draft or an empty database.

**Checked independently, a third time.** It left alone a database with a prepared transaction, and ones with odd names, but for `..`: [B56](B56-a-database-named-by-dots.md).

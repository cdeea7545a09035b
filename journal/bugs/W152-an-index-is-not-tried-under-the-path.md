# W152: an index was not tried under the path

**Found by** independent testing of the fix of W126, which missed it.

**How it showed.** Where another role could create things in `public`, a GIN index on a function that compares `citext` missed a row in the copy.

**Cause.** The keys were computed at the source, where such a role could add an operator at any time. So that schema was left out of the path.

**Fix.** They are computed in the copy, where nobody can ([W126](W126-an-index-with-other-entries.md)).

**A schema with a third role's objects** was still left out, or that role's code would have run as the table's owner. So was every schema without an extension.
Now all other schemas are in the path, and a schema of stand-ins takes the place of those. It exists only in the trial's transaction, with a twin of each function and operator that the index's texts may mean.
A third role's twin is a procedure or a shell, so choosing it fails in the parser, and the import names the index.

| Option | Outcome |
|---|---|
| Refuse every such index | Not built: one table of another role's in `public` would refuse all |
| Move the third role's objects away for the trial | Not built: it breaks an index that names one with its schema |
| Make the twins in a `DO` block | The shim lets no stored code call `pg_nextoid` as the superuser. They are plain statements |
| Let the rule for schemas decide on the stand-ins' too | A third role's twin kept that schema out of the path. The test found it |

**Tests.** `tests/bugs/moves/import_rebuilds_an_index_otherwise_unsaid.sh`, and `tests/bugs/import/index_goes_by_a_writers_session.sh`, which fails on 1669b5b.

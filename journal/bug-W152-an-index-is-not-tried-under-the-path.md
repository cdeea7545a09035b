# W152: an index was not tried under the path

**Found by** independent testing of the fix of W126, which missed it.

**How it showed.** Where another role could create things in `public`, a GIN index on a function that compares `citext` missed a row in the copy.

**Cause.** The keys were computed at the source, where such a role could add an operator at any time. So that schema was left out of the path.

**Fix.** They are computed in the copy, where nobody can ([W126](bug-W126-an-index-with-other-entries.md)).

**Left.** A schema that already has a third role's function, operator or type is still left out.

**Test.** `tests/bugs/moves/import_rebuilds_an_index_otherwise_unsaid.sh`.

# W194: the engine ignores a user's default operator class

**Found by** independent testing of the analysts' SQL.

**How it showed.** A composite has a default B-tree class by which 2 kg equal 2000 g. Analysts got another order, other groups and another `count(DISTINCT)` than PostgreSQL, with no error. So it was with an enum, an array and `varchar`. 2422e60 has it too.

**Cause.** The default classes were consulted only for `citext`. Sorting and grouping name no operator, so the check for users' rivals never saw them.

**Fix.** The catalog lists each type that has a user's default B-tree or hash class, and the binder refuses every value that is or holds one (`check_no_class`, `crates/olap/sql/src/bind/user_defined.rs`), so the row store answers.
Classes of other methods, such as those of `btree_gin` and `btree_gist`, do not count. Nor do those of extensions' base types or of `json`, which the engine never compares. `citext` keeps its own check.

**Weighed, and not built.**
- Refusing only where values are compared. That keeps a plain `SELECT weight` in the engine, but the places are many (set operations, windows, `width_bucket`, keys of temporary tables), and one that is missed is a wrong answer.
- A new field in `Definitions`. It needs a new format of the lake and a new protocol of the feed. The class is listed among the operators instead, under a name that no operator can have, which older programs read and pass over.

**Cost.** Every query that reads a value of such a type goes to the row store. A whole row does not know its table, so a class for one table's type sends all whole and unnamed rows there.
The format stays 13, which no release has had yet, and an earlier format's catalog is read anew after an upgrade. A query at a position in an earlier release's cut was not tried.

**Test.** `tests/bugs/clientele/users_operator_class_is_ignored.sh`, which fails at 2fa8cb02. It also checks that the engine answers before the classes are made and after they are dropped, with five extensions installed.

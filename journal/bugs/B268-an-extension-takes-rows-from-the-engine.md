# B268: With `hstore` or `ltree` installed, the engine refuses every comparison of rows or composites

**Found by** independent testing of the fix of W191. A regression: 2fa8cb02 and 2422e60 answer.

After `CREATE EXTENSION hstore`, which no table uses, `seen IS DISTINCT FROM page`, `a.address = b.address` and `JOIN ... USING (address)` go to the row store.
Beside a temporary table of over 8 MB, or one with a composite column, they fail with 0A000, and so they do with the fallback off.

**Cause.** `may_fit` (`crates/olap/sql/src/bind/resolve.rs:406`) takes a row to fit any `Opaque` parameter, which is also what an extension's base type is. So `=(hstore, hstore)` is a rival of each `=` on rows. By reading, so it is with any extension's type that has comparison operators.

**Fix.** A composite is opaque only because one of its fields is. So a row may fit an opaque parameter only if it has an opaque field itself, or is a `ROW()`, which may have a literal for one.
The first guess was that comparing whole rows is too rare to matter, and that the row store would always step in.

**Test.** `tests/bugs/overloads/extension_takes_rows_from_the_engine.sh`, which passes at 2fa8cb02.

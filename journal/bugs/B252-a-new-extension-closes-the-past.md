# B252: Any new extension with an operator closes the past of views and policies that call a SQL function

**Found by** independent testing of the fixes to prepared statements, cursors and temporary tables.

After `CREATE EXTENSION pg_trgm`, even in a schema on nobody's path, or `CREATE TYPE ... AS RANGE`, an ordinary role gets 0A000 at every earlier position from a table whose policy calls `own_tenant()` (body `SELECT 1`, with no operator at all), and from a view that calls `SELECT $1 * 2`. A new type whose name is a word in the body's comment does the same. The last error blames privileges. The query node's LIMITS.md admits the rule.

**Cause.** 9f2e3956. `crates/olap/query/src/tables/rivals.rs`: each new operator counts, whatever its name, schema and operand types, and each new cast. One whose operand is a type that is new since cannot be a rival.

**Fix.** An operator counts only if the body has its name or SQL has a word for it, and none of its operands' types is new. A cast counts only between types of then, or as an implicit one from such a type. A word in a comment still counts.

**Test.** `tests/bugs/prepared/any_new_extension_closes_the_past_of_views.sh`. It passes on 0d2f2c1. 2422e60 does not show it.

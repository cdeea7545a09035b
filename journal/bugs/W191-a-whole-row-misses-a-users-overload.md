# W191: a table's whole row misses a user's function, operator or cast

**Found by** independent testing of the clients.

**How it showed.** A user's `to_jsonb(account)` leaves out the password. Analysts got the built-in's result, password included, also through a `SECURITY DEFINER` function.
Likewise for a cast of `account` to text, a user's `=`, a `ROW()` for a composite parameter, and a `bit` for a `varbit`.

**Cause.** The binder chose among signatures by the implicit casts that it can compute, as if PostgreSQL had no others. And a whole row is a plain record until it is sent, so no cast had it as its source.

**Fix.** Unless a signature fits exactly, a call is left to the row store if some user's routine *may* fit it (`may_pass_over`, `crates/olap/sql/src/bind/resolve.rs`). A row may fit any composite, which covers a child's row for its parent's type.
A built-in type that the engine only passes through may fit any other built-in type. For a user's cast, a record may be of any table's or composite's type (`may_be_of`).

**Weighed, and not built.** Going by the table's type where the binder knows it. It is known only by the identity of a list of fields, which a `UNION` or a `CASE` can lose.
Taking a record for any type that is not known would have sent `to_jsonb(t)` to the row store in each database with `hstore` or PostGIS, which have casts to `jsonb`.

**Cost.** One table's overload or cast sends the same call on other tables' rows to the row store.

**Test.** `tests/bugs/clientele/whole_row_misses_a_users_overload.sh`, which fails at 2fa8cb02 and 2422e60.

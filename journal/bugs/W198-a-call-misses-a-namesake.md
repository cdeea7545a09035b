# W198: a call misses a user's `make_interval`, or a user's type of its name

**Found by** independent testing of the analysts' SQL, with `pg_catalog` last in the search path. The case of `md5` needs no such path, and was found in mending it.

**How it showed.** `make_interval(days => 1)` gave the built-in's result beside a user's function of that name. `int4('01')` gave 1 though a user's domain hid that type. With a domain `md5`, `md5('a')` gave a hash, where PostgreSQL casts to the domain.

**Cause.** The binder fills in all seven arguments of `make_interval` before it looks for rivals, so one with fewer never fitted. And it knew that a call can be a cast only for built-in types.

**Fix.** The row store answers a call of `make_interval` if the path has any namesake. It also answers a call of one argument whose name leads to a user's type, unless a built-in function fits exactly (`check_is_no_users_cast`, `crates/olap/sql/src/bind/type_name.rs`).
That exception is PostgreSQL's too, and keeps `md5(text)` in the engine beside such a domain.

**Test.** `tests/bugs/clientele/call_misses_a_users_namesake.sh`, which fails at 6cabbf7a.

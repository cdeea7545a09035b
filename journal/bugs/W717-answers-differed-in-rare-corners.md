# W717: the analytic endpoint gives other answers in rare corners (two mended, four open)

**Who found it.** Independent testing of what the journal admits (K608, K609), and of the analytic endpoint.

| Case | Cause | State |
|---|---|---|
| A user's operator on ranges was passed over | The engine lists its functions once for each range type, and took that for an exact match. PostgreSQL's are polymorphic | Mended: a built-in with a range among its arguments is refused beside any rival that fits. Counting no match refused rivals that cannot fit, and heeding only users' casts missed `=` and built-in casts, as independent testing showed. `query/range_operator_misses_a_users_overload.sh` |
| `cmin` and `cmax` were 0 | The log has no command ids, and the row store answered all the same | Mended: it refuses them, also in a view or a function. `query/command_ids_are_zero.sh` |
| A cursor's `statement_timestamp()` is that of its `DECLARE` | The query starts there, and PostgreSQL's at the first `FETCH` | Open. To try: refuse the function in a cursor, in the engine and in the row store |
| A prepared statement computes a falsely immutable function anew in another time zone | PostgreSQL keeps the value in its plan | Open. To try: remember the value as a literal's is, and refuse another |
| `%ROWTYPE` is looked up anew after `SET search_path` | Each query of the row store has a new backend, which compiles the function again | Open. The same remedy should do |
| A domain's check with two collations is answered, for 42P22 | Not traced | Open |

`query/answers_differ_in_rare_corners.sh` shows the four. No fix of them has been tried yet.

**Cost.** A query of `cmin` or `cmax` gets 0A000.

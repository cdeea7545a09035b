# W168: a function read another schema's table in the past

**Found by** independent testing of the fix of B212. It is in 1669b5b too.

**Cause.** The row store passes over a schema that the role was granted only later, and finds the next one's table.

**Fix.** A search path with such a schema is refused. Functions' own paths are not known, so all users' and extensions' functions are closed in the row store to a role that has gained any schema since the position.

**Test.** `tests/bugs/reports/function_in_the_past_reads_another_schema.sh`, which fails at 2422ca2.

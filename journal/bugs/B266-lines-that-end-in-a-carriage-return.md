# B266: `COPY` into a temporary table refuses lines that end in a carriage return

**Found by** independent testing of the analysts' SQL.

**How it shows.** A file whose lines end in a carriage return alone gets 22P04, and PostgreSQL loads it. 2422e60 has it too.

**Cause.** `copy/read.rs` requires a newline after it. PostgreSQL takes the first line's ending for the file's.

**Open,** and not tried. Convert the file's line endings.

**Test.** `tests/bugs/clientele/copy_refuses_carriage_returns.sh`, which fails at 2fa8cb0.

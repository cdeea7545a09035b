# B766: a client that kept asking stopped retention for ever

**Found by** independent testing of what other engines read, at 6473b158.

**How it showed.** With a retention of 2 s, a position of `@now` was read after 207 s, and the bucket had grown from 7 to 231 MB. Requests that were refused did that too.

**Cause.** Every request renewed the hold, and nothing compared the position's age with the retention.

**Fix.** The age is checked before the hold, for all three kinds of position. That of `@now` carries its time. A cut expires once a later one is that old, so its prefix stays as it was.
A position of a transaction of DuckDB's counts from when it was bound. The limit is the retention, or `--lake-grace` if that is longer, and at least 10 s.

**Cost.** A dashboard that never connects again now gets "has expired", as the manual said it would.

**Test.** `lake/polled_position_never_expires.sh`.

# B312: `import` left every page unfrozen

**How it showed.** After an import and a vacuum, 0 of 4,167 pages were frozen. At 40,000 transactions a second, one process would have had to freeze 7.7 TB after 83 minutes, which takes 13 to 24 hours. The ids last 13.5 more.

**Cause.** A vacuum freezes only rows that are a million transactions old, and an import takes far fewer.

**Fix.** Each piece is followed by a `VACUUM (FREEZE)` of its table, which skips what is frozen, and finds the rest in the cache. Rows that a piece under way keeps from being frozen are left to the next, and to one more at the end. Tables under 1 MB, and rows that a cutover replaces, are left to autovacuum.

**Test.** `import/import_leaves_every_page_unfrozen.sh`, seen to fail before.

**Cost.** 12 bytes of WAL a row, which would have been written later.

# W178: the row store reads a prepared literal under the first time zone, after PostgreSQL has taken another

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it showed.** Prepare under UTC, go to Tokyo, `TRUNCATE` the temporary table and run it, go back to UTC and run it: PostgreSQL keeps the midnight of Tokyo, and the analyst gets that of UTC.

**Cause.** The engine refuses rightly, and the query falls back. `zone_at_prepare` (`query/src/row_store/mod.rs`) is the first zone (`first_zone`, `sql/src/prepared.rs`), and not that of the last analysis.

**Fix.** The row store compares with the zone of the engine's last analysis, and with the first only if there was none.

**Test.** `tests/bugs/drivers/row_store_reads_a_literal_under_the_first_zone.sh`, which fails at 0d2f2c1.

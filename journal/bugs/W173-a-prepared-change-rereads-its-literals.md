# W173: a prepared change of a temporary table read its literals anew

**Found by** independent testing of the drivers and connectors, at 0d2f2c1.

**How it showed.** After `SET TIME ZONE` or `SET DateStyle`, an `INSERT` or `UPDATE` that the driver had prepared stored another instant or day than PostgreSQL, with no error.

**Cause.** [W156's fix](W156-a-prepared-statement-outlives-its-table.md) refuses such a statement with 0A000, which sends its rows through the row store. A bare literal has no type there, so it was copied into a new query, which remembered nothing.

**Fix.** That query is refused if a copied literal means something else than under the statement's last known reading.

Not sending this one refusal to the row store would have mended the report's cases. It would have missed a statement that goes there for another reason, such as a function in PL/pgSQL.

**Cost.** Of a statement that only the row store can run, only the first reading is known. At first it stayed refused after a `TRUNCATE` ([B249](B249-a-staged-change-is-refused-for-good.md)).

**Test.** `tests/bugs/drivers/prepared_change_rereads_its_literals.sh`, which fails at 0d2f2c1.

# W119: the engine ran what it had refused to prepare

Found by independent testing of the guards, with default settings.

**How it showed.** `GROUP BY ROLLUP (date_trunc($1, sold), date_trunc($2, sold))`, with `month` twice, gave a detail row in the place of a subtotal.
That bug had been mended once, by a refusal.

**Cause.** The binder can tell the two keys apart only while the parameters have no values. At Parse it refused, the row store described the statement, and the refusal
was dropped. At Bind the keys were equal constants, and became one. The suite turns `tidemark.fallback` off, so there Parse failed and nothing was bound.

**Fix.** The query keeps the refusal (`Query::keep_refusal`), and all its copies give it again: in `DECLARE`, `CREATE TEMP TABLE AS` and `INSERT` too. That holds for every refusal, not only this one.
Binding twice at each run, first without values, was considered. It costs each run, and misses the refusals that need a parameter with no type.

**The same mistake elsewhere.** The new test showed that a function in SQL has it with no prepared statement, since its arguments' values take their places in the body.
A computed key of grouping sets in a function is now refused. By reading, an expression of the select list could also become equal to a key, so that is refused too.

**Cost.** A statement stays with the row store until it is prepared again, even if its reason has gone.

**Test.** `analytic fallback::a_statement_that_was_refused_when_it_was_prepared_stays_refused`, with the fallback on. It fails at 2422e60.

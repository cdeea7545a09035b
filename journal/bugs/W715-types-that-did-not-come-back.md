# W715: `xml` lost its declaration, and an array of boxes had commas (mended)

**Who found it.** Independent testing of the analytic endpoint.

**How it showed.** `doc::text` lacked the line `<?xml … ?>`, and an offloaded `INSERT` stored the documents without it. `array_agg` of a `box` was printed with commas for semicolons. `' 1.50'::json #>> '{}'` lost its space.

**Cause.** A printed or sent form stood in for the value. The engine holds `xml` as `xml_out` prints it, where PostgreSQL's cast gives the stored bytes. Offload took every built-in type that has a receive function, and `xml_send` is lossy too.

**Fix.** Offload has a list of types, and takes no other. The engine refuses the cast of `xml` to a string, and arrays of `box`, so the row store answers.
`analytic/exact_types.rs` goes through `pg_type`. For each type it compares twelve uses with the primary's answers, and an offloaded copy with a plain one by `*=`, which compares the stored bytes. It fails for a type that is taken and has no samples.

**Considered.** Holding the stored text, as the report proposed. That changes the Iceberg column, so each table with `xml` would have to be written anew. The held text is right for all that prints the value.

**Cost.** Those queries run at the row store's speed. On an analyst's temporary table, which the row store lacks, they get 0A000.

**Tests.** That one, on 15 and 18, `query/xml_loses_its_declaration.sh` and `query/array_of_boxes_has_another_delimiter.sh`.
The first script's control wanted a plain document's cast with no notice, so from the engine. That is now among its cases, where either may answer, and no case accepts 0A000 any more.

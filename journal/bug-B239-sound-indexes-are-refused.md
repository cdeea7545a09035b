# B239: `import` and `cutover` refuse some sound GIN indexes on a user's function

**Found by** independent testing of the import's fixes.

**Cause.** W126's fix gives up the lookup if the first 1,000 rows have only plain words, or the names are not firm, and the trial then refuses. `texts.rs` also matches strings and aliases.
Not traced: a database's own text search configuration, two columns, a partial twin, and a materialized view are refused too.

**Open,** and not tried. See W171.

**Test.** `tests/bugs/schemas/import_refuses_sound_indexes.sh` `tests/bugs/schemas/cutover_refuses_an_index_after_a_plain_insert.sh`.

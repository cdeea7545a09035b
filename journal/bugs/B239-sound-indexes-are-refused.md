# B239: `import` and `cutover` refuse some sound GIN indexes on a user's function

**Found by** independent testing of the import's fixes.

**Cause.** W126's fix refuses an index that goes by the text search configuration unless its words were looked up, and gave the lookup up too easily. Its reading of functions' texts was too coarse.

| What was refused | Fix |
|---|---|
| The first 1,000 rows had only plain words | No sample decides: see [W171](W171-another-languages-words.md) |
| A third role owns the schema, as the database's owner does `public` | A superuser locks the schema's row during the lookup, so no other can take its name |
| The database has a configuration of its own | The empty copy lacked it, so its sessions fell back on English, and the lookup went by that. It now goes by the stored name, if that has its schema |
| Several columns | Each computed key is looked up |
| The string `'execute'` | It counts only where PL/pgSQL can begin a statement or a query, and never in SQL |
| An alias that is also a type's name | `AS` counts only in a function that has `CAST` |

**Open.** Such an index is still refused where its words cannot be looked up.

- A role that may only read, or a standby, cannot act as the table's owner. Planning the lookup runs the owner's code, which would then have the reader's rights.
- GiST computes each row's words anew, so a lookup shows nothing of what is stored.
- The planner may answer for a partial index by another index, as for `WHERE id < 5` beside a B-tree on `id`.

There a sound index cannot be told from one that sessions wrote under another configuration. Taking it unseen, as 1669b5b did, brings back W126, which is worse. `ALTER FUNCTION ... SET default_text_search_config` lets it in.

**Tests.** `tests/bugs/schemas/import_refuses_sound_indexes.sh`, `tests/bugs/schemas/cutover_refuses_an_index_after_a_plain_insert.sh` and `tests/bugs/import/wrappers_of_to_tsvector_come_over.sh` fail on 0d2f2c1.
`tests/bugs/import/reader_is_refused_a_sound_index_of_words.sh` is expected to fail.

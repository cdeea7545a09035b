# B248: Every request waits for the whole of a `COMMIT PREPARED`

**Found by** independent testing of the primary's fixes.

**How it showed.** A bystander's `INSERT` took as long as another session's `COMMIT PREPARED`: 1.3 s when that dropped 7,000 tables, and 10 s when it removed 200,000 files.

**Cause.** W164's fix counts a `COMMIT PREPARED` as straggling until the command ends (`straggles`). PostgreSQL makes it visible first, and removes its files afterwards.

**Tried, and undone.** The note went when the first file was removed. That gave [W189](W189-an-old-function-during-commit-prepared.md), so this is open, as the price of W164's fix.

**Test.** `tests/bugs/forks/commit_prepared_stalls_everybody.sh`, which is expected to fail.

# B275: `import --follow` obeyed the source's `lock_timeout`

**Found by** independent testing with the settings of production servers.

**How it showed.** With `lock_timeout = '2s'` at the source, one writer that stayed open for longer ended the command as it made its slot.

**Cause.** The slot waits for open transactions by their locks. The import's sessions turned off the other timeouts, and not this one.

**Fix.** They turn it off too. Each place that must not wait long sets its own.

**Test.** `tests/regress/import/follow_obeys_the_sources_lock_timeout.sh`, which fails on e56d42f9.

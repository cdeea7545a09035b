# B258: `import` refused a sound index under `gin_fuzzy_search_limit`

**Found by** independent testing of W171's fix.

**Cause.** That fix looks more indexes up, and under the source's limit a lookup gets only some of its rows.

**Fix.** The lookup has no limit.

**Test.** `tests/bugs/import/fuzzy_search_limit_refuses_a_sound_index.sh`.

# U12: tests that were missing

## Eviction's rules for upsert tokens and visibility bits

Their races last microseconds, so each test in `cache/pins` holds one open while 50 MB go through a cache of 8. Each fails with its own rule taken out of the shim, and passes without the other.

| Test | How it holds the race open | Without the rule |
|---|---|---|
| `an_upsert_finds_its_token_again` | An index on a function that waits stops the upsert before its unique index, and another session takes the key | "attempted to kill a non-speculative tuple" |
| `a_visibility_bit_stays_cleared_while_its_record_is_yet_to_come` | A small library clears the bit as a change does, and logs nothing | The bit comes back set |

The rules themselves were right.

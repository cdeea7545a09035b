# U12: tests that were missing

## Eviction's rules for upsert tokens and visibility bits

Their races last microseconds, so each test in `cache/pins` holds one open while 50 MB go through a cache of 8. Each fails with its own rule taken out of the shim, and passes without the other.

| Test | How it holds the race open | Without the rule |
|---|---|---|
| `an_upsert_finds_its_token_again` | An index on a function that waits stops the upsert before its unique index, and another session takes the key | "attempted to kill a non-speculative tuple" |
| `a_visibility_bit_stays_cleared_while_its_record_is_yet_to_come` | A small library clears the bit as a change does, and logs nothing | The bit comes back set |

The rules themselves were right.

**Checked independently.** The change to `cache/extensions` only moves its compiler's command into a function that both tests call, with the same flags. Its statements and assertions are the same, so it is as strict.

## Several gateways

**What was missing.** A deployment has two gateways, and every test had one.

**Test.** `gateway/several` starts two. It has commits through both across a failover that one of them sleeps through; cancel requests and signals from one to a session of the other;
a connection limit across both, a failover and a gateway's death; and throwing a user out while one is frozen.

**What it found.**
- A cancel request comes on a new connection. Behind a load balancer it could reach the other gateway, which dropped it without a word. A gateway now passes a key that it does not know on to the others.
- A gateway's range of ids followed from its place in the configuration. While one was added or removed, two could have the same range, and an id could name two sessions. It now follows from the number in its name.
- A frozen gateway delayed every signal and every login under a limit by 3 s for as long as they kept coming ([U5](U5-pooled-sessions-were-not-counted.md)).

The tests of these three were seen to fail before. The mends have had no independent check. The fault harness still has one gateway.

**Cost.** A cancel request with an unknown key takes a connection to each other gateway, and up to 8 s if one is frozen and none has the session. Gateways whose numbers differ by 128 share a range.

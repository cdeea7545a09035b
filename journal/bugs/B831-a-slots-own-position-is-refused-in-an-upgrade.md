# B831: a slot's own position is refused during an upgrade (open)

**Found by** independent testing of the fix for W709, which caused it.

**How it shows.** In a branch, a new primary leads, then one of 6473b158 leads and streams, and then a new one again. A consumer that is ahead of what it has confirmed gets 55000.

**Cause.** The bound lies in the padding of the slot's data. The old primary boots with those bytes, and logs them again unchanged.

**Not mended.** A boot should be given zero there, and the bound beside it. The fault is a refusal, which skips nothing, so the fix for W709 stays.

**Test.** `stream/rightful_position_is_refused_after_an_upgrade`, which is expected to fail.

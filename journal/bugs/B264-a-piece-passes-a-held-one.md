# B264: a piece of a long line passes a held one

**Found by** independent testing of the fix of [B259](B259-a-held-line-joins-another.md). 2422e60 does not have it.

**How it shows.** With `logging_collector`, eight sessions log errors of 20 kB beside a writer. About one record in eight is torn, and a CSV or JSON log cannot be parsed. One session alone does not show it.

**Cause.** A process takes its number before it hands a piece over, and the supervisor counts pieces as they arrive. If others' arrive first, the count reaches that number while the piece is still held, and the process writes its next piece itself (`hand_over` and `messages_write` in `messages.c`).

**Fix.** The process reads the count after its piece is queued. Every piece ahead of it has been counted by then, so that many written include its own. It may wait for a few that are behind it too.

**Test.** `tests/bugs/clientele/collector_tears_a_long_line.sh`, which fails at 2fa8cb0.

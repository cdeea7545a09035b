# B450: stalled writers pushed the oldest transaction out of the elders (mended)

**How it showed.** On 32 cores and 15, `tidemark bench --real-schema` made 10,965 writes a second of 40,000, though ten cores keep 14,000. No answer was wrong.

**Cause.** [`elders.c`](../346-lookups-beside-an-old-transaction.md) spares lookups in `pg_subtrans` only if it knows the oldest transaction, and it kept the first eight old ones by their process's number.
Old means 4,096 transactions, a tenth of a second at the peak. So one stall at a hot row pushes the oldest out, everything slows, and waiters stay old.

**Fix.** It keeps the oldest eight. Ten cores were offered 16,000 writes a second for 36 s, and for 14 of those, 40 more transactions were kept open for 0.6 s each. Old and new ran in turn:

| | Before | After |
|---|---|---|
| Lookups in `pg_subtrans` for a write, beside those 40. Without them, 2 or 3 | 137 · 157 · 149 | 12 · 13 · 13 |
| Writes a second, over the whole run | 14,210 · 14,194 · 15,107 | 14,969 · 14,816 · 15,256 |

**That this was the fall on 32 cores is a guess.** Five cores for transactions never fell by themselves. Seventeen would contend far more for the one lock that those lookups take.

**Wrong guess.** That the caches of multixacts were too small. After 750,000 transactions there were about 12,000 multixacts, and no misses.

**Test.** `primary/stalled_writers_push_out_the_oldest.sh`.

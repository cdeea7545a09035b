# C802: a moved spare's old process unseated its namesake

**Found by** independent testing of the numbered layout.

**How it showed.** An idle spare safekeeper was moved, and later took a seat. Its old machine booted. The two processes made each other "rolled back" several times a second, and with one more safekeeper down nothing was committed.

**Cause.** [The layout](../800-one-numbered-layout.md) refused no safekeeper, on the guess that the roster settles everything about those. But the roster goes by names, and two processes had this one.

**Fix.** The others refuse the calls of a safekeeper whose name a later layout has at another address. It still answers, so a restore can have its log.

**Cost.** Once a layout for new machines has reached the old safekeepers, they no longer poll each other.

**Test.** `tests/regress/log/old_spare_unseats_its_namesake.sh`.

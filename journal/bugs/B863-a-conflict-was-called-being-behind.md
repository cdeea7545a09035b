# B863: a cursor in the replay's way got 57P03

**Found by** independent testing of the fix of C732.

**How it showed.** A `FETCH` waited for the replay, which made a database and then waited for that cursor's pin. It failed at once with 57P03, where 40001 is promised after the delay.

**Cause.** 18 marks no backend when it cancels the holders of a pin, so any pending interrupt beside such a pin was taken for that cancel. The database's signal had left one pending.

**Fix.** A pin counts only once the replay has waited out its delay for it.

**Test.** `replicas/conflict_is_called_behind`.

**Cost.** On 18, a replay that hurries waits the whole delay for a pin whose holder sleeps.

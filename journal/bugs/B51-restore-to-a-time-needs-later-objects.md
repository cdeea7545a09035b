# B51: `restore --to` a time fails if a later object is damaged

**How it showed.** Found by the check of [W17](W17-a-time-that-came-twice.md), whose fix caused it. With the newest snapshot damaged, a time from before it could not be restored,
and the error gave no position to ask for instead.

**Cause.** To learn whether the time came again, the newest ledger and the archived log after it were read, and any failure ended the command.

**Fix.** The time's position is found first, without them. If later layers cannot be read, the archived log from that position is read instead.
If the log that is needed is damaged too, nobody can tell whether the time came again. The error then names the position, which can be restored.

**Test.** `bucket/past`: `a_time_is_restored_although_later_objects_are_damaged`. It fails without the fix.

**Cost.** With damaged layers, all the archived log after the time is read. With damaged log it takes a second command.

**Checked independently.** The case of damage was only read, and nothing was found. Undamaged times were restored or refused as `read_at` has them.

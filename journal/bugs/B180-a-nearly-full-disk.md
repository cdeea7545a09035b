# B180: a nearly full disk gives XX000

**Found by** independent testing of failing disks, at 2422e60.

**How it showed.** Below the reserve, a sort that spills gets XX000, where 53100 is promised.

**Cause, by reading.** The shim refuses the `open`, which PostgreSQL reports with no code.

**Fix.** A temporary file is made, and its first write is refused.

**Test.** `tests/bugs/history/nearly_full_disk_gives_an_internal_error.sh`.

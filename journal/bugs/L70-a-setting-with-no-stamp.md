# L70: a restore to a time omitted an older release's `ALTER SYSTEM`

**Found by** independent testing of the limits that the project had admitted, at 2422e60.

**How it showed.** In a log of a6a0212, a copy as of a second after `ALTER SYSTEM` lacked the setting.

**Cause.** That record has no stamp, and up to 7f11d97 no commit followed it. Nor does one near wraparound. Between two commits, the log is the same whether it came before the time or after.

**Fix.** No choice is right for both, so the restore refuses such a time, as it does one that came twice. It gives the position with the setting and the one without, which have the same rows.
Those releases are known by not marking their commits.

**Cost.** A time just before such a statement is refused too.

**Test.** `tests/bugs/admitted/restore_to_a_time_omits_an_older_releases_setting.sh`. It now takes that refusal, and then checks both positions. The case near wraparound has no test.

# L10: good stored settings were dropped, and then erased

**How it showed.** After one failed start, for a bad setting that had since been reset or for a port that was taken, that primary's next
boot ran without anything from `ALTER SYSTEM`. The next `ALTER SYSTEM` then stored a file without them.

**Cause.** Any refusal to start set a flag, and the flag emptied the file at the next boot, whatever it held by then.

**Fix.** The flag now only makes the next boot try the present file on private standbys, which write no log and need no port
(`primary/src/stored.rs`). If it works, or fails without the settings too, nothing is left out. Otherwise the lines at fault are found by
halving. The directory always gets the whole file, which `ALTER SYSTEM` edits and logs. The shim hides the faulty lines only from the reader of settings.
Trying again on the real port was not chosen: a port that comes free between two tries would put the blame on a good setting.

**Tests.** `refusals`: `a_start_that_fails_for_another_reason_costs_no_stored_setting` and
`only_the_stored_settings_that_keep_everybody_out_are_left_out_and_none_is_erased`.

**Cost.** With stored settings, a boot after a failed one starts one more PostgreSQL, and a few for each faulty line. Not measured.
Two lines that each fail without the other, beside a third that is faulty, may be left out too. They are named, and not erased.

**Checked independently.** Five mixtures of good and bad settings: memory that cannot be had, pairs that fail only together, a log directory that cannot be made, a missing
library, recovery targets. Each came up within 7 s with the good `work_mem`. Beside a real fault, a setting that only a standby or a socket would use (`recovery_target_timeline`,
`unix_socket_group`) is left out and named too, which changes nothing.

**Checked independently, again.** `huge_pages` and a missing `session_preload_libraries`, beside three good settings, went through a crash, a handover and a start from the bucket. Only those two were left out.

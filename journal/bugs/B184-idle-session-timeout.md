# B184: `idle_session_timeout` does nothing for analysts

**Found by** independent testing of the drivers, at 2422e60.

**How it showed.** The setting is taken and shown, and the idle session lives on.

**Cause, by reading.** It is in the list of ignored settings in `session/settings.rs`.

**Fix.** A session that waits for a message outside any transaction ends after that time, with 57P05.

**Test.** `tests/bugs/drivers/idle_session_timeout_does_nothing_for_analysts.sh`, which fails at d792f16.

# B40: a held commit's client was not told that the outcome is unknown

**How it showed.** `gate`'s `a_commit_is_held_and_its_client_told_that_the_outcome_is_unknown::direct` failed once in CI. The connection closed without 08007. Nothing was acknowledged.

**Cause.** When a term ends, each backend at the gate wakes, says 08007 and exits. To the postmaster the first exit is a crash, so it sends SIGQUIT to the rest. One that had not yet had a core was still in the
middle of a reply, where PostgreSQL sends nothing more, and ended without a word. The log of the failed run fits that, but does not prove it.

**Fix.** A backend that exits while it waits at the gate says 08007, whoever makes it exit (`shim/c/gate.c`).

**Test.** `gate`: `a_backend_that_must_quit_at_the_gate_says_that_the_outcome_is_unknown` sends that signal itself. Without the fix it fails just as the other did, which is unchanged.

**Checked independently.** 18 commits were held while one backend was sent SIGQUIT: direct, with TLS, with a backend of their own, pooled, with a timeout for idleness and with a connection limit; each plain, with a long result and after a notice.
None was acknowledged, and none got a broken message. Those after a notice got no 08007, which is [B44](B44-no-word-after-a-notice.md). Nor does a direct client with TLS.

**Cost.** None.

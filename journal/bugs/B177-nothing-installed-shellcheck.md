# B177: nothing installed shellcheck

**Found by** independent testing on a new machine.

**How it showed.** `make test` and `.ci/run` failed before any test.

**Cause.** The lint step runs `shellcheck`, which `scripts/install-dependencies` did not list. A machine that already had it hid that.

**Fix.** `--linters` installs it (66bbc47d).

**Test.** None of its own. It shows only in `.ci/run` on a machine without `shellcheck`.

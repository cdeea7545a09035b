# C66: an interrupted restore of layers could not be run again

**Found by** independent testing of the fixes to `restore`.

**How it showed.** A cluster with no archived log lost its safekeepers, and `restore` was interrupted while it uploaded a pageserver's layers. Every later one said that the manifest was an old one.

**Cause.** [L65's fix](L65-what-the-survivors-have.md) uploaded under the next generation before any manifest had that.

**Fix.** It claims the manifest first, as any uploader does.

**Test.** `tests/bugs/rescue/interrupted_restore_of_layers_cannot_be_run_again.sh`.

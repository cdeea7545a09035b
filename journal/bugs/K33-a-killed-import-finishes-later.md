# K33: a killed `import` finished later

**Found by** the promise check.

**How it showed.** After a kill the database was absent, and then it was there, whole.

**Cause.** The `psql` that gives the copy its name outlived the command.

**Fix.** Every program that `import` starts is killed with it, by the kernel. Only a `COMMIT` that was already sent can still take effect.

**Test.** `an_import_that_is_killed_as_it_names_the_copy_does_not_finish_later`.

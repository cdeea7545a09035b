# B21: commands needed the password that the cluster was created with

**How it showed.** After `ALTER ROLE postgres PASSWORD`, `verify` and `usage` failed, and `checkpoint --compact` silently left out
its commit.

**Cause.** They logged in with the password in the configuration.

**Fix.** The login of S1 proves the key that is derived from the cluster's secret, which query nodes now take too. `checkpoint
--compact` says so if it could not commit. `bench` still logs in as a client does, with the configured password.

**Test.** `operating/authority`: `commands_work_after_the_superusers_password_has_changed`.

**Cost.** `verify` needs query nodes of this version.

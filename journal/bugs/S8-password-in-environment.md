# S8: `import` put the cluster's password in its children's environment

**How it showed.** It was in `/proc/PID/environ` of each psql and pg_restore.

**Cause.** `PGPASSWORD`.

**Fix.** A password file that has no name, which the children reach through the command's descriptor.

**Test.** The import crate's `a_password_stays_out_of_the_arguments_and_the_environment`, which used to look at a field that is
gone.

**Cost.** None.

# B11: an interrupted import left half a database

**How it showed.** After SIGKILL, or Ctrl-C into a database that existed, part of the rows were served and a second run was
refused.

**Cause.** The rows were loaded under the final name.

**Fix.** The draft of L7. The next import drops drafts that have no session, which it knows by the form of their name and their
connection limit.

**Test.** `operating/importing`: `an_unfinished_import_is_out_of_sight_and_undoes_only_its_own_work`.

**Cost.** A killed import's draft takes room until the next import. Copied roles stay, as before.

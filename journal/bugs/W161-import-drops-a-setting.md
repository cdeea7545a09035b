# W161: a superuser's import left an application's setting behind

**Found by** independent testing of the import, at 1669b5b.

**How it showed.** If its file had been saved since the last reload, or it was on the server's command line, it was missing in the copy. A cutover removed it.

**Cause.** Such an entry has no value that can be believed, and was passed over.

**Fix.** The value in force is asked for by name, as for [W125](W125-a-moved-database-has-other-settings.md). If the reader's own hides it, the import fails.

**Test.** `tests/bugs/runbook/import_drops_an_applications_setting_unsaid.sh`.

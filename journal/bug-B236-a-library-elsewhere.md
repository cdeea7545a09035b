# B236: the row store cannot load a library from elsewhere

**Found by** independent testing of the analytic endpoint's fixes. A C function whose library is outside PostgreSQL's directories gives 42501.

**Cause.** K21's fix lets the row store open only installed files and its own.

**Open,** and not tried. K21's hole was worse, so its fix stays.

**Test.** `tests/bugs/reports/library_elsewhere_is_out_of_reach.sh`.

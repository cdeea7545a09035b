# B234: an ordinary NaN was refused in binary

**Found by** independent testing of the fix of W135, before any release had that.

**Cause.** Any `NaN` in a value's text was refused where the row store could not be asked, in a text field too.

**Fix.** It only makes the row store preferred, and the engine remains the last resort.

**Test.** `tests/bugs/reports/text_nan_is_refused_in_binary.sh`, which fails at 2422ca2.

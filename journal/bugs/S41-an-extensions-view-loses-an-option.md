# S41: `import` dropped `security_invoker` from an extension's view

**Found by** independent testing of the fix of [S39](S39-row-security-of-an-extensions-table.md).

**How it showed.** The import exited 0, and a role that the source denied read the view's rows in the copy.

**Cause.** No dump has a member's options, and the comparison of members left them out.

**Fix.** A view's options are compared, as a table's row security is, and `import` fails with its name. A table's options change no answer, and are not compared.

**Test.** `tests/bugs/import/extensions_view_loses_security_invoker.sh`, which fails at 3092619.

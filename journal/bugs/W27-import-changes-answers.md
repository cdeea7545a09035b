# W27: `import` called a copy equal that answered differently

**How it showed.** Into a database that existed, order and generated columns changed. A materialized view was computed anew. Two
characters of EUC_JP became one.

**Cause.** The target kept its own locale; views and generated columns were not compared; rows passed through UTF8.

**Fix.** The draft of L7 always has the source's encoding, locale and stored settings. Rows stay in the source's encoding.
Generated columns are read from both sides and compared. A materialized view's rows are copied and compared like a table's: it is
marked as a table within the transaction that loads it. The schema itself still passes through UTF8.

**Test.** `operating/importing`: `a_copy_answers_as_its_source_does`.

**Cost.** A table with generated columns is read twice at the source; not measured. A locale that the cluster lacks fails the
import, also with `--database`.

**Checked independently.** Odd names, a table with no columns, rows of `\.`, constraints that are not valid and an unpopulated view gave an equal dump. Changes during the import did not hold: [W36](W36-import-reads-what-has-changed.md).

**Checked independently, again.** The draft did not have the stored settings while its indexes were built: [W42](W42-an-index-built-under-other-settings.md).

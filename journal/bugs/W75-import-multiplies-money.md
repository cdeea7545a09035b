# W75: `import` multiplied a schema's `money` constants

**Found** by independent testing. With `lc_monetary = fr_CA` at the source, `DEFAULT '5'` became 500, and `import` said that the copy was equal.

**Cause.** `pg_dump` settles `DateStyle` and the like, but not `lc_monetary`. It printed `5,00 $`, and the cluster read the comma as a separator of thousands.
Rows were safe, since their sessions set the locale.

**Fix.** `pg_dump` and `pg_restore` both connect with `lc_monetary=C`, after any options that the user gave. Restoring under the source's locale would have needed that locale on the cluster.
A copy that an earlier release made of such a source has the wrong constants, and must be compared by hand.

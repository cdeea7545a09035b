# B221: `import` fails on two rare schemas

**Found by** independent testing of the import, at d792f16. Each was seen once, and not tried again since.

**How it shows.** `import` fails with `pg_restore`'s error: from 15 to 18 on a partition that has an identity of its own, and into 15 on an index on `ll_to_earth`.

**Cause.** Not traced.

**Open.** No fix was tried, and it has no script.

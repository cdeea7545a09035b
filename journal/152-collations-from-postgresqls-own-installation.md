# Collations from PostgreSQL's own installation

**ICU.** conda-forge's PostgreSQL brings ICU 78, and the query node loaded the system's 72. The versions differed, so it refused 521 of 3,000 generated queries.
It now looks beside PostgreSQL's programs first, and takes the system's only if there is none. Loading both and choosing by the collation's version was the other way,
but a collation may have no version, and one of 15 would then have got 18's library.

**The built-in provider** orders by code points, so only case needs tables, and those must be Unicode 16's.

| Option | Against |
|---|---|
| Rust's `to_lowercase`, or ICU4X | They follow the newest Unicode, and change with the toolchain |
| Tables of our own | A copy to regenerate for each version |
| Refuse all but ASCII | Most real text |
| **Link two objects of the installation's `libpgcommon_shlib.a`** | A build without that archive refuses |

The two objects need only `strlen`. They are taken out of the archive, since the SQL parser's library has PostgreSQL's symbols too.
A test compares `lower`, `upper` and `initcap` of 128,000 characters under both locales.

**A wrong guess:** that all locales agree on ASCII's classes. Under `PG_UNICODE_FAST`, `=` is no punctuation. Regular expressions with classes are refused there. So, still, are ICU rules.

# W266: A domain's check goes by the domain's own collation

**Found by** reading the fix of [W199](W199-a-domains-collation.md). For `text COLLATE "en-x-icu" CHECK (VALUE > 'b')`, PostgreSQL refuses `'C'`, and analysts got it.

**Cause.** In PostgreSQL `VALUE` has the collation of the type under the domain. That may be another domain, an array of one, or `name`, so each check of a domain can have its own.
The engine has a domain's layers as one list of checks, and gave them all the top layer's collation.

| Option | |
|---|---|
| Always the default collation | Mends the report, and breaks a domain over a collated domain, which was right |
| Leave collated domains to the row store | Slower, and misses `COLLATE "default"` over a collated domain, which the engine cannot tell from a plain one |
| **Write the collation that PostgreSQL has stored with `VALUE` into the check's text** | Exact for each layer, with no new format |

A cut from before this has no collation in its checks. There a check is left to the row store if the type under it may have any collation.
The first form asked for the domain's own, and missed a collated domain over one with another (W290, checked independently).
Generated columns, policies and functions' arguments were read for the same mistake, and take their collations from the columns or the call, as PostgreSQL does.

**Test.** `query/domain_check_goes_by_another_collation`, with 13 casts of 5 values. It fails at e56d42f9.

# W199: a cast to a domain takes another collation

**Found by** independent testing of the analysts' SQL. The case of the check was found in mending it.

**How it showed.** `(plain COLLATE "C")::english` was sorted under the domain's collation, and by PostgreSQL under C. And a domain with no collation of its own checked a value under the value's, so `CHECK (VALUE < 'a')` refused what PostgreSQL accepts.

**Cause.** PostgreSQL moves a `COLLATE` clause from a cast's operand to its result, but only one that is the operand's outermost part. It resolves a domain's checks once, under the domain's collation. `constrain` (`crates/olap/sql/src/bind/user_defined.rs`) did neither.

**Fix.** A cast to a domain that has a collation goes to the row store if its operand has a `COLLATE` clause anywhere. A check was then given its value under the domain's collation, which was wrong too: see [W266](W266-a-domains-check-goes-by-the-type-under-it.md).

**Test.** `tests/bugs/clientele/cast_to_a_domain_takes_another_collation.sh`, which fails at 6cabbf7a.

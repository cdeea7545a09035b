# B126: `bench --oltp URL` had no TLS

**Found by** [a run on real machines](../232-real-rows-at-three-sizes.md).

**How it showed.** It could not reach a server that requires encryption.

**Cause.** It encrypted only with a cluster's own certificates, and has none for a URL.

**Fix.** Without those, `sslmode=require` encrypts as libpq does, with any certificate. So does the default off loopback. On loopback it stays plain, so that comparisons on one machine measure what they did. `verify-ca` and `verify-full` are refused.

**Test.** `tests/bugs/command/bench_cannot_encrypt.sh`, which fails on 1669b5b.

# Tests of the product as it ships

An independent audit of 2422e60 found that CI passed beside 88 reproduced bugs. Fault tests had been eased after they failed, the tests turned defaults off, and two checks could not fail.

## The eased tests

- **Eviction and rebuilding** had been given an idle machine. With a cache of 122 pages the window of read-ahead was 122 / 64 = 1, and it needs 2, so a scan made one round trip for each page.
  The window now has a floor of 4, and both tests are in the ordinary queue. At a load of about 100 on 32 cores they passed, once each: both of `eviction` in 395 s, and the rebuilding in 147 s.
  They were not run there without the floor, so its own share of that is not known.
  At a load of 370 the rebuilding failed: see [B217](bugs/B217-compaction-starves-beside-writers.md).
- **The limit of silence** in the bucket's transport is 1 s again.
- **Successors are warm** in `failover()`. The tests of images, pageservers and caches use `cold_failover`, since a successor's own pages would hide what they check.

## The fallback

It is on in the suite, in chaos and in the promise check. Turning it on everywhere would have let a test compare the row store with itself, so those that are about the engine's answers ask for the engine alone.
The SQL scripts and the generated queries run both ways. The other engine-only tests (functions, plans, styles, ties, totals, and three of `exactness`) still run one way only.
The promise check's final read of everything is by the engine alone.

Seven of 175 analytic tests failed with it on. None showed a bug: each expected a refusal, and got PostgreSQL's answer or error. They now require that the engine alone still refuses, and that the default gives a refusal or the primary's answer.

## Checks that could not fail

- `expected-failures` fails if a script cannot be set up, or passes without being marked as a race.
- The promise check exits with 2 if a promise or fault that its options ask for was not exercised.
- Chaos records an episode also if the cluster does not recover from it. Before, the planted bug `one-step` could not be found as `TroubleSpread`.
- No fault was ever struck while the cores were divided. Only one cluster on a machine can claim them, so the faults are in the test that already did.

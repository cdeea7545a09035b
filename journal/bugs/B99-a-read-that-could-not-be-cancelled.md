# B99: on 18, a wait for a page could not be cancelled

**Found** by independent testing: with the pageservers paused, a scan outlived its `statement_timeout`, a cancel and a terminate.

**Cause.** The shim gave up a wait only if interrupts were held off exactly once. 18 holds them twice, in `smgrstartreadv` and in `pgaio_io_stage`.
It also holds them once, outside any critical section, in `smgrreadv` and `smgrprefetch`, which the shim had no way out of. No test had cancelled a read on 18.

**Fix.** The shim allows for the read's own holds on each path, and heeds `transaction_timeout` too. `each_way_of_waiting_for_a_page_can_be_cancelled` tries all three.

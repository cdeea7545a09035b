# B362: a leader gave way behind a bulk writer

**Found by** the load of [250 GB](../393-250-gb-on-separate-machines.md). The guess there, that a paced writer may never get so far ahead, was wrong.

**How it showed.** With the primary's link held to 30 MB a second, one `INSERT` of 420 MB stayed 38 MB ahead of the safekeepers. After 22 s the leader said that no gateway reached it, and the statement was lost.

**Cause.** Every byte from PostgreSQL waits at the gate for the log before it, even a login's first. That took over 4 s, and a gateway gives its control connection 2. After 10 s of such silence it stops calling the leader.

**Fix.** The gateway asks the leader's status while it is silent. The silence counts only from when the leader last had a megabyte of log unconfirmed, and had not yet committed what it had written at the look before.

Letting the control connection past the gate was the other way. It makes an exception where there is none, and leaves its login behind the gate.

**Left.** Other sessions' replies wait as long, and the gateway has no control connection meanwhile. A leader that is really out of reach stays until such a writer has ended.

**Test.** The rule has a unit test in the gateway's `leader.rs`. The case above was run by hand, between network namespaces.

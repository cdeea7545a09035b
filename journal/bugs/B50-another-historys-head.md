# B50: a busy publisher replaced another history's head

**How it showed.** In checking [L20](L20-an-idle-uploader-in-another-bucket.md), the store came up on another history's bucket while cuts were being made (`storage/busy_publisher_replaces_another_historys_head`).
That bucket got this history's `lake/head`. After a restore from it, the cuts were refused as another history's, and `up` waited for the query node. With `lake/head` deleted it came up, with all its rows, and `verify` passed.

**Cause.** `StoredHead::replace` wrote over any head of the same owner and epoch that was earlier than the one that it knew, taking it for one that was put back. The uploader looks at the manifest only every 5 s.

**Fix.** The publisher reports such a head to its pageserver, and waits. The uploader then reads the manifest, and vouches for the bucket only if that is its own, as before a sweep.
The write is conditional on the version that was read before the question, so the answer cannot serve for another head.

**Tests.** `bucket/forks`: `a_busy_publisher_leaves_another_historys_head_as_it_is`, seen to fail on c7821d9. The script passes. `a_busy_publisher_replaces_an_earlier_head_of_its_own` guards what worked.

**Cost.** None until an earlier head is found, and then one read and a second or two. The messages have a field more, and both ends are the same program. No format changes.

**Limit**, by reading. Two histories of which neither has published a round since they parted can have the same manifest, and are then not told apart.

**Considered and left.**

- Writing only over a head whose newest cut is among one's own. That cannot be told once the cut has expired, which is the usual case for an old bucket.
- Requiring one's own newest cut in the bucket. The publisher writes that again by itself when it is missing.

**Checked independently.** Two more cases changed the other bucket: a publisher that started in those 5 s claimed its head, and a busy one gave it a head if it had lost its own.
The publisher now asks before each claim, and before it writes over any version that it did not write. It also asks once before it gives way to a later head, which has no test.
`bucket/exchanges` has `a_publisher_that_starts_leaves_another_historys_head_as_it_is` and `a_busy_publisher_gives_no_head_…`, and both fail on 25df760.
That costs a publisher's start one read and two messages. A deposed one now stays until its uploader's turn ends. Readers remembered the other's head: [B57](B57-another-historys-head-was-remembered.md).

That mend was checked independently too: beside a store of 2 to 5 s, a checkpoint was published 44 s after the first pageserver was killed. By reading, a publisher waits only while its uploader cannot read its own manifest.
The lake's tests and the forger now vouch for any bucket. That only stands in for the uploader, and no assertion, limit or workload changed, so they are as strict. The refusals are tested in `bucket`.

**Equal manifests.** The uploader now vouches for a bucket only after the look of [L22](L22-commands-added-to-another-log.md#equal-manifests), which compares the log beyond the manifest too.
That look has a script. The publisher's use of it has no test of its own.

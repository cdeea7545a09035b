# B50: a busy publisher replaces another history's head (open)

**How it showed.** In checking [L20](bug-L20-an-idle-uploader-in-another-bucket.md), the store came up on another history's bucket while cuts were being made (`storage/busy_publisher_replaces_another_historys_head`).
That bucket got this history's `lake/head`. After a restore from it, the cuts were refused as another history's, and `up` waited for the query node. With `lake/head` deleted it came up, with all its rows, and `verify` passed.

**Cause.** `StoredHead::replace` writes over any head of the same owner and epoch that is earlier than the one that it knows, taking it for one that was put back. The uploader looks at the manifest only every 5 s.

**No fix has been built.** These were considered:

- Writing only over a head whose newest cut is among one's own. That cannot be told once the cut has expired, which is the usual case for an old bucket.
- Requiring one's own newest cut in the bucket. The publisher writes that again by itself when it is missing.
- Asking the uploader for its own manifest before an earlier head is written over. That looks right, and needs a new message between the publisher and its pageserver.

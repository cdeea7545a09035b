# L23: the bucket is exchanged under a request

**Open.** It is what is left of [L21](bug-L21-a-change-that-was-under-way.md).

**How it showed.** `storage/bucket_is_exchanged_under_a_request` renames the directory of a running store of 3 s, after the uploader has looked at the manifest. The other history got the run of log that followed.
By reading, a batch of deletions can reach an older copy in the same way. So can either if the uploader is paused between the look and the request.

**Cause.** The look and the change are two requests, and nothing ties the second to the bucket that answered the first.

**Why it is not mended.** S3's conditions speak only of the object that is changed.

- A deletion cannot be made safe. An older copy has the same object under the same key and tag, and differs only in other objects. However late the look, the exchange can come after it.
- A write could be. The run would be put under a random name before the look, and copied to its own after it, which fails in any other bucket. An upload in parts would do likewise.
  That adds requests in a row to every round, and a new kind of garbage. It was not built.

**What avoids it.** Stop the cluster before its bucket is exchanged. A store that is only restarted on another bucket fails the requests that are under way, and L21's fix covers those.

# One client for a store that is not ours

**Problem.** Every test had used the local store, which is strict and near. Independent review ran a mock that answers as S3 is documented to, and found
[L27](bugs/L27-a-store-that-ignores-conditions.md), [L28](bugs/L28-a-copy-that-fails-inside-a-200.md), [C41](bugs/C41-a-slow-link-never-catches-up.md) and
[B77, B79 and B80](bugs/B77-B79-B80-an-outside-bucket.md). Each caller had its own loop, pause and reading of errors, so each such answer would have needed a mend in many places.

**Decision.** `node::bucket` has three levels, and each answer is judged at the lowest that can.

| Level | Knows | Mends |
|---|---|---|
| `transport` | HTTP. It is `object_store`'s `HttpService`, so credentials, signing and parsing stay the library's | Silence (C41), 409 (B79), a copy's 200 (L28) |
| `retry` | One first and one longest pause, for the library's bounded retries and for `persist`, which is `backon` | The pageserver's two `insist` loops, and the pauses in the lake, the witness, founding and preflight |
| `guarded` | Whose bucket it is | As before |

No level can tell that a store lied. So whoever gives up a copy reads what stands in for it: `confirm_log`, `own::put`, `put_and_check`.

| Thought of | Why not |
|---|---|
| One `ObjectStore` wrapper that retries everything for ever, as SlateDB's | A deletion, and a write of the log, must look at the manifest before *each* attempt (L21). And a command must end with an error |
| Only `backon`, with the library's retries off | The library resumes a broken download where it stopped, and repeats one page of a listing. Above it, both would begin again |
| Mend 409 in `record::put` | There are five conditional writers. At the transport, none of them ever sees one |
| Amazon's SDK, which has stalled-stream protection and versions | A second S3 client and TLS stack in a build that is already CI's longest part, for three requests. Not tried |

**What is still apart.** `Health::persevere` repeats whole tasks, such as a listing of all the log, at a pause of its own. The `insist` functions in `pageclient` and `feed` ask
pageservers, and not the store.

**Tests against SeaweedFS.** `bucket/outside` and `bucket/backups` run real clusters on SeaweedFS 4.18, with signatures checked, behind a proxy that can answer in its place.
The other tests of `bucket` rename and damage the local store's files, and so stay with that. Amazon's S3 itself has not been run.

**Next.** Large objects are still one request each, so an upload that breaks begins again. Uploads in parts would end that, but their leavings are in no listing.

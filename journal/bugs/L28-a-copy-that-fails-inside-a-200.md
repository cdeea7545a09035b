# L28: a copy that fails inside a 200 is taken for archived log

Found by independent review.

**How it showed.** After two copies that were answered with 200 and no result, the safekeepers trimmed 55 MB of log that was nowhere else.

**Cause.** `object_store` looks for only two error codes in a copy's body. `confirm_log` found the gap and copied again, but took that copy's answer for proof.
[L23's entry](L23-an-exchange-under-a-request.md) had reasoned that this could not happen: it considered one failure, and not two.

**Fix, for the sample.** The transport fails a copy whose body has no result.

**Fix, for the kind.** No answer is proof, whatever its body.

| Gives up | On the word of | Now |
|---|---|---|
| The safekeepers' log | Runs that were put back | `confirm_log` fails if it had to put any back, so only a pass that has read them all lets the trim go on |
| The safekeepers' disks, after `down` | The last runs | They are read back, and otherwise the stop is not clean |
| Garbage | The notes of the sweep | They are read back |
| The source of `restore --to`, or an earlier backup | The copies | They are read back |

Layers were read back before, and a deletion already follows a reading of the manifest. A `HEAD` after each copy was suggested too. It would add a request to every round, and the trim has to read the run anyway.

**Tests.** `bucket/outside`: `log_is_trimmed_only_once_it_has_been_read_from_the_bucket`, in which every other failed copy has a well-formed result, and `a_stop_is_not_clean_if_the_store_has_dropped_the_last_log`.

# The follower adopts the uploader's manifest

## The problem

Both replicas ingest, and one uploads. The other must also be able to evict, and to take over at any
moment, although its layers begin and end at other positions than those in the bucket.

## Options

These were weighed on paper.

| Option | Against |
|---|---|
| Both make the same bytes, and files are named by content | A checkpoint or a timer must then cut at the same position on both, which needs agreement |
| Each keeps its own layers, and falls back on the bucket's | Every read chooses between two sets, and must prove that a local image is still usable after the uploader's retention has removed what lay above it |
| **The follower downloads what is published, and drops its own layers up to there** | The follower downloads most of what is uploaded |

## The choice and its cost

The third. A replica's layers are always one manifest and its own continuation of it, so taking over
is only claiming the next generation. The follower fetches a manifest's current layers before it
adopts it, so its reads never wait for the store, and it makes no images unless none arrive.

There is no lease. The follower takes over when the uploader's status has been silent for 3 s, and the
conditional write makes a wrong guess harmless. Two replicas that cannot reach each other would depose
each other faster than a round of 2 to 5 s requests ends, so each doubles its patience when deposed.

## What was nearly wrong

All three were found by reasoning, before any test.

- Layers named only by a random id. An uploader can be deposed with an object unpublished, return, and
  publish it, while its rival's deletion of that orphan is still on its way. The generation is now part
  of the name.
- Trimming as soon as a manifest is published. A wiped replica needs 10 s of a slow store to load one,
  by when the log after it could be gone, for ever and again. A replica that answers now holds back up to
  4 GB of log.
- Reading the archive up to its first gap. A deletion that is cut short leaves a gap before the part that
  matters. The reader now takes the runs that join up with the manifest's position.

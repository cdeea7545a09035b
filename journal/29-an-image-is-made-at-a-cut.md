# An image is made at a cut

**The problem.** A stripe's image must be a data file of the Iceberg table. But shards make images when it suits them, one
publisher makes the cuts, and an image takes several requests of 2 to 5 s to get from one to the other. Rows go on ending
meanwhile. The cut that takes the image must know which of its rows those are, and which older rows it replaces.

**Options.** Only the chosen one was built, so the others are judged by argument.

| Option | Against |
|---|---|
| The publisher images stripes as part of a cut | Every page of every shard goes through one thread, and each cut waits for it |
| A shard images at any position S; the publisher asks the feed for the stripe's difference from S | It needs a cursor at S and a second difference for each image. The cut before S and the one after share files, so the lake alone cannot say which rows are older |
| **A shard images at the position of a published cut** | No cuts, no images. A cut may have to be made where the log has not moved |

At a cut's position the lake holds exactly the rows that the image must have. That gave two things for nothing. The shard
can compare them, with no help from the publisher. And entering a cut needs no pages: the stripe's rows from up to S that
are still live are the image's live rows. The manifest is the only message, so there is no protocol to crash in.

**The cost.**

- A position no longer names a cut, because compacting an idle cluster makes a second one there. Cuts have stamps, and
  those are Iceberg's snapshot ids.
- A stalled transcoder would let reads of hot tables go through ever more layers. They are then imaged as pages for the
  time being.
- The layers do not say when a stripe needs an image: a commit makes rows visible and touches no page. So each data file
  lists its live rows by stripe, and the shard looks there too.
- The comparison reads the replaced rows back. It is a digest, so it tells that rows differ and not which.

**When they differ** we withhold the image and keep the pages whole. Stopping all cuts was considered: analysts would go on
reading the same wrong rows from the last one, and retention would stop. Writing the table anew would destroy the evidence,
and presumes that the pages are the side that is right.

**What went wrong.** An image at a cut can be ahead of the change layers, and is published only with them. On a disk of 40 MB
one image of 64 MB filled the allowance for unpublished layers, so ingest could not write the layers that it was waiting for.
The test of a disk smaller than the data hung. Layers are now flushed up to the cut first.

## A replica gave up pages for an image that was lost

`images/losses` failed once: an image was never written again, though the second replica had had its pages. The object was lost
just after it was published. That replica failed to rebuild it, logged that, and adopted the manifest all the same, after which its
older layers were no longer read. It now keeps to its own layers until the image has been written again, or until it takes over.
The test usually gave the replica time to rebuild first. Our first thought was to make it wait for that; an independent review
showed that this would only have hidden the defect.

# One limit on a pageserver's memory

## The problem

Each buffer had a constant for its bound, decoded values had none, and nobody had added them up. An operator could not say how
much a pageserver would take. No test had looked at the process from outside.

## Options

| | |
|---|---|
| A cgroup | The kernel then kills the process that serves pages, and `up` cannot count on having one |
| Every buffer reserves from one account | It misses what nobody thought to charge. And pieces are sent in order, so later ones can hold all that the first waits for |
| **Fixed shares for what must go on; the rest starts only if the kernel's count leaves room** | Some memory lies idle |

Of `--pageserver-memory`, the publisher has 8 parts in 32, workers 11, and the pageserver's own process 13. The kernel holds
each worker to what its job was granted. In the own process the memory tables, caches and transfers are fractions of the limit. Imaging and
large pieces look at resident memory before they start. If there is no room for 2 s they give up, which frees what their difference
holds, and the reader asks again from where it was.

The default is 16 GiB, at which most buffers keep their old sizes; layers coming from the bucket have 1 GiB where they had 1.5. The least
is 2 GB. The limit is not a reservation.

## Measured from outside

Resident memory of a pageserver with all its children, sampled every 20 ms, under a limit of 2 GB (1,907 MB), with three query nodes.
It is one run of a development build, on a shared machine at a load of 15 to 30:

| | Peak, MB |
|---|---|
| 80 values of 33 MB each, in 16 tables, in one transaction | 470 |
| Loading 8 million rows, with a store that takes 0.5 to 2 s | 743 |
| Imaging all that | 552 |

`pageservers/values` does the same with hostile values and smaller loads, and `make test-memory` with ten times those loads, where
the peak was 738 MB.

## What the measuring found

With large rows, an idle pageserver stayed at 680 MB and refused work. Each connection kept the buffer of the largest frame that it
had ever sent, and readers keep idle connections. A sum of the bounds would never have shown that. They now give the room back.

Small differences at first did not wait for room, on the grounds that they are small. They are small in pages. Any piece that leaves
the quick workers now takes its turn like a large one.

## What is not covered

Commit status, the manifest, the catalogs and a single record of the log are counted, and so hold back other work, but are never
refused. A row that stores more than a 32nd of the limit makes its table unreadable, where before 2 GB were allowed. Under the least
limit there is one worker for large pieces, so they are slow.

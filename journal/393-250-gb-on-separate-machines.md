# 250 GB of real rows on separate machines

## The questions, written before the runs

1. Does Kestrel's job cost more at 250 GB than at 3, in p99, freshness and the queries' CPU, and do a failover and a split work at that size?
2. What bounds a load when each shard has its own cores and link: the primary, the log's fan-out, the publisher, images or the store?

One machine cannot answer either. The pages take 140 GB on the pageservers, and the store is sent three times that, where the 32-core machine has 70 GB of disk for everything.
A borrowed machine has at most 8 cores and 32 GiB of disk. So the disks set the count: ten shards of one replica, ten more for the split, and 24 one-core machines for the store's volumes.

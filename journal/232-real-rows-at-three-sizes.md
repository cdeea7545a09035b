# Real rows at three sizes

## The question, written before the runs

Does Kestrel's job cost more at 50 GB than at 3, with the store at 2 to 5 s? All runs on the 32-core machine had 4 GB of rows or less, which the primary's cache holds.
A cluster of 50 GB needs about 100 GB of disk, and that machine has 14 to spare. So this takes separate machines: one for each node, since each has a disk of 32 GiB, and one replica of each of four shards.
A thin table of hundreds of gigabytes, and thousands of rounds on a sparse one, should outgrow those 14 GB too, and get a machine each.

# L54: a split let go of the last copy

**Found by** independent testing of the known issues.

**How it showed.** Images of tables had rotted in the bucket while a pageserver still had their pages. After `reshard` those tables could not be read,
and both it and `checkpoint --compact` exited with 0. Also, after a split a lost image of several small relations was not made again, and it held the catalogs.

**Cause.** A new shard reads back the objects that it copies, but tables' images are shared and not copied. The parent deleted their files as soon as its manifest no longer named them.
An image with stripes of two shards cannot be made from either's layers. And compaction looked for losses last, and did nothing with what it found.

**Fix.**

- Before a replica takes a manifest of more shards, by adopting it or by a rebuild, it gives the moved stripes' files a second name in `handed-over/`.
  Each goes once the objects that the shards name for it have been read whole, or none is named. A lost one is named in the status, by which the new shard learns of it.
- A shard that has lost a layer first tries another shard's object of it, and then that shard's replicas' files.
- If `checkpoint --compact` ends with a loss that the newest pages depend on, it compacts once more, and fails if the loss is still there.

**An option that was dropped.** Reading all tables' images before the split, and waiting if one is lost. That misses what rots while the split waits, and the disk
of a replica that was down. A table that nobody can mend would also stop the split for good.

**Cost.** After a split each replica of a parent reads, once, the objects of all the moved stripes that it had on its disk. Their room comes free only after that.
`reshard` does not wait for it.

**Tests.** `tests/bugs/admitted/split_gives_up_the_last_copy_of_an_image.sh` and `lost_image_is_not_remade_after_a_split.sh`, which fail without the fix.
`splits::a_split_keeps_the_last_copy_of_a_table_and_compaction_fails_once_there_is_none`. Its first form proved nothing: with the default retention the images were made again from the layers beneath them.
`splits::a_shard_gets_the_layers_that_it_has_lost_from_the_one_that_it_was_split_from_or_into`.

## An image that two shards share

With both objects and all files of it lost, it was still not made again, since neither shard has the layers beneath all its stripes.

Each shard now makes a [makeshift](L66-lost-changes-are-made-from-the-log.md) of its own stripes, and publishes those as a new layer. A file under the layer's name would not do: the other shard could borrow it, and would read the stripes that it lacks as zeros.
Asking the other shard for its pages would not either, since each would wait for the other.

**Test.** `tests/bugs/admitted/shared_image_that_both_shards_lost_is_not_remade.sh`, which fails without this.

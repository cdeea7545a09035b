# 462: Files for other engines borrow the cache's unused room

**The problem.** On a node with 512 MB of cache, under 40,000 changes a second, three of six fresh readers got 410 ([400](400-snapshots-from-a-query-node.md)).
What the node makes had 64 MiB, though the tables' own files left most of the cache empty.

**The cause.** That load was run again, on a machine with a load of over 100. No reader had finished or failed after 100 s. By then the node had written 16 million rows, for tails of at most 1.2 million,
and filled its room in about 25 s. From then on, a table was nearly always behind. Such a table is brought to each reader's position by itself, which merges its newest parts anew, and a merged part is a new file.
That is from reading the code. If it is right, journal 400's lead, to keep positions for longer, would not be enough: no two readers have the same position.

| Option | |
|---|---|
| Name a file by the steps that bore its rows, so that merges do not concern it | Not built. It would end the waste, but changes how a tail is kept |
| Keep what has been handed out, and have new readers wait | Not built. One reader's 410 would become another's timeout |
| Push the cache's own files out | Not built. Other engines would slow the node's analysts |
| **Let files of the last two minutes take the room that the cache leaves unused** | Chosen. The two together stay within the same bound, and the cache takes its room back as it needs it |

**Result.** On that small node, pyiceberg loaded a table, six more tables of 13 MB were made and loaded, and then it read the first. Before, it got 410, with 67 MB made. Now it has its rows, with 91 MB made.
Each was run once. The six readers were not run again.

**Left.** Rows are still written many times, and a node whose cache is full gains nothing.

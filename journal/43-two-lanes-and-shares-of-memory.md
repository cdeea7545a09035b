# Two lanes, and shares of memory

**The problem.** All queries ran at once on one pool of threads, with one pool of memory that went to whoever
asked first. A large sort could leave a pricing query nothing, so that it failed with 53200, and nothing bounded
how many ran.

**Threads.** DataFusion's operators are tasks that give up a thread only now and then, and a small query is a
chain of them, each of which queues anew. Priorities inside the runtime would need a scheduler of our own. The
kernel has one. So large queries run on a second set of threads with a lower priority, which also gives way to
the other roles on a shared machine.

A query is large if, after pruning, it reads more than 4 million rows. That misjudges a join that makes much
from little, so a small one that is still running after 2 s gives up its turn and moves over. It does not queue
again: a pricing query that was held up by a cold file would otherwise wait behind the scans.

**Turns.** Each lane has a number of turns and a queue of 1,024, first come first served, but with a role
holding only one round of places in it. A query whose client takes no rows for 100 ms gives its turn back.
Without that, a session with enough open cursors would wait for itself.

**Memory.** Options:

| | |
|---|---|
| First come, first served | As before |
| A fixed part for each turn | With 16 large turns, a query alone on the node spills at a sixteenth of it |
| Equal parts among operators (DataFusion's fair pool) | Only those that can spill are held to it, so one join can take all |
| **A query may hold three times what it leaves free** | Nothing is taken back from one that came early |

The last is how network switches share a buffer among ports. One query alone gets three quarters, eight that
all want more get 12% each and leave 4% free, and no query needs a class.

**What it does not do.** Only what DataFusion's operators keep is counted. Batches on their way are not, so many
queries that each make very long values can together pass the bound. The tasks that a misjudged query
has already started stay on the small lane's threads, up to 16 wide.

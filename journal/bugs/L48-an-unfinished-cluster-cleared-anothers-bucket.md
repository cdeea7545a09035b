# L48: after an interrupted `up`, the next one deleted another cluster's bucket

Found by independent testing of the operator's tools, with B115 and B116.

**How it showed.** On a replacement machine, `up` was begun too early and interrupted. The old bucket's volume was then mounted, and `up` run before `cluster.toml` was back. It deleted every object.

**Cause.** `creating/` marked all else in the directory as unfinished, whenever that had arrived.

**Fix.** An attempt clears a bucket only if its deed has the attempt's own mark, and `nodes/` only if it has nothing but what an attempt makes. Otherwise `up` refuses, as it does with no `creating/`.

**B115.** The same step removed `bucket` itself, so a link to another disk was silently replaced. It now deletes only what a cluster writes there.

**B116.** One table that was held back failed every `backup`, which waited for a cut that it does not hold. It now waits only for the pages and the log.

**B118.** With `bucket` on a mount of its own, the local store took no upload, since it renames from its own directory. It now refuses to start, and says what to link.

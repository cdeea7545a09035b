# Listings that end too soon

## The problem

At [250 GB](393-250-gb-on-separate-machines.md), SeaweedFS 4.18 stopped listing new objects in a directory with 1,139 delete markers. That was put down as a nuisance (B364). It loses commits: [L455](bugs/L455-a-restore-believed-a-short-listing.md).

**Wrong guesses:** that our client stops at a short page, and that it takes a thousand markers. The store says `IsTruncated=false` and gives no token. It reads two entries more of a directory than the page has room for,
and drops the deleted ones afterwards. So a listing of several directories can have holes in its middle, too.

| On the store alone | Live keys | Listed | Listed by their versions |
|---|--:|--:|--:|
| 1,100 deleted, and then live ones | 100 | 0 | 100 |
| 1,200 keys, of which **two** are deleted | 1,198 | 1,000 | 1,198 |
| 2,500, of which every other one is | 1,250 | 501 | 1,250 |
| Five such directories together | 4,945 | 3,899 | 4,945 |

Any cluster on that store gets there. Each upload of log leaves a marker under `staged/`, and expired log sorts before the rest.

| Who takes absence from a listing | With a short one | |
|---|---|---|
| A restore, of the log beyond the manifest | Gives it up, even what it has just saved from a safekeeper | Shown |
| The uploader, of what it has staged | Never ends a round | Shown: no `checkpoint` in 100 s |
| A backup | Lacks the log before its manifests, and its dry run passes | Shown: 5 objects for 7 |
| `verify` and repair | Take the log for lost | Shown |
| The notes under `epochs/`, against an old manifest that was put back | Would not be found, so that guard would be off | By reading |
| A pageserver, as a witness against safekeepers' old disks | Would vouch only for the manifests and the cut | By reading |
| A sweep | Deletes only what it has listed, so it leaves garbage | By reading |
| Finding the newest manifest or cut | Each has one name, and is not found by a listing | By reading |

## The options

| | Verdict |
|---|---|
| Ask for pages of 65,000 keys | It listed all of the above, and only moves the limit |
| Refuse a store that fails a trial | It would stop the clusters that are on it, just when they need a restore |
| Look for versions after the last key | One request, but blind to holes |
| Always list versions too | Denies by default, but on S3 reads days of garbage at every sweep and restore |
| Keep deleted keys in the bucket as a trial for each listing | A lifecycle rule removes them, and the trial then passes. A backup's reader may not write them anew |
| **Go on with the versions where the store says that it is SeaweedFS** | Chosen, in the one client of the bucket, so no caller can forget it. No other store gets a request more |

The versions cost 0.3 to 0.7 ms a key, deleted or not, against 0.02 to 0.07. The check of each upload cannot pay that. So staged names now sort newest first, and that check stops at its own.
With 1,100 markers in both directories, a `checkpoint` took 0.2 s, and a restore 6.7 s for 5.5, once each on a busy machine. Nothing reads a staged name, so no format changes.

## What is left

A proxy that replaces the `Server` header hides the store's name, and another store may have the same fault. A restore now fails if it cannot list what it has saved, on any store. The other rows above would return.
The second pass grows with the markers. After 40 s of the job on two shards, with a cut each second, `checkpoint --compact` took 9.2 s for 7.1. With 5,500 more markers it took 47, at a load of 110,
and the status called the store failing, since one listing had taken 30 s. That cluster was then verified, backed up, and restored whole from its bucket.
With tens of thousands of markers before the first live run, `verify` could take the second pass for a silent store. Old versions and markers must expire.

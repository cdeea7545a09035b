# B72: a full store deletes nothing

**Open.** It came with the fix of [L3](bug-L3-lost-manifest-restores-nothing.md), which stays, since L3 lost data.

**How it showed.** In the check of [L23](bug-L23-an-exchange-under-a-request.md). Garbage filled the local store's disk. a6a0212 deleted it and went on.
Now it stays until the disk is given room, and the status says that the store is failing. Then deletion goes on by itself.

**Cause.** A sweep writes a note before it deletes, by which an old manifest is later known to be old. Since L23's fix it also stages a witness, which needs a free inode.

**Script.** `storage/full_store_deletes_nothing` passes on a6a0212 and fails on 21f1ecf.

**What is left to try.** The store could keep a little room that only notes and witnesses may take. No fix was attempted: it was found too late to test a change to deletion.

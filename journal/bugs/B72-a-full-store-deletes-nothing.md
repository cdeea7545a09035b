# B72: a full store deletes nothing

**Mended.** It came with the fix of [L3](L3-lost-manifest-restores-nothing.md), which stays, since L3 lost data.

**How it showed.** In the check of [L23](L23-an-exchange-under-a-request.md). Garbage filled the local store's disk. a6a0212 deleted it and went on.
Now it stays until the disk is given room, and the status says that the store is failing. Then deletion goes on by itself.

**Cause.** A sweep writes a note before it deletes, by which an old manifest is later known to be old. Since L23's fix it also stages a witness, which needs a free inode.

**Script.** `storage/full_store_deletes_nothing` passes on a6a0212 and fails on 21f1ecf.

**Fix.** The store keeps 128 files of one block each (`store/src/reserve.rs`). If an object of up to 64 bytes finds the disk full, it gives them up one at a time, and it takes them back after a deletion.
Notes and witnesses are that small, and no log, layer or manifest is. Files, and not one large file, because the disk may be out of inodes. The script passes unchanged.

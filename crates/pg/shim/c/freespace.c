/*
 * Finds again the free space that an earlier incarnation knew of.
 *
 * A free-space map is not logged, so a boot has none, and a vacuum records only the pages that it
 * reads. Each vacuum of an inherited table therefore ends by reading a stretch of those that it
 * skips, at its own pace, until the table has been covered once.
 */
#include "shim.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "access/relation.h"
#include "access/visibilitymap.h"
#include "catalog/pg_am.h"
#include "commands/vacuum.h"
#include "storage/bufmgr.h"
#include "storage/freespace.h"
#include "storage/proc.h"
#include "utils/rel.h"

/* 256 MB, so that a huge table is not kept from its next vacuum. */
#define STRETCH_BLOCKS 32768

static void record_free_space(Relation table, BlockNumber from, BlockNumber to)
{
    BufferAccessStrategy strategy = GetAccessStrategy(BAS_BULKREAD);
    Buffer map = InvalidBuffer;

    for (BlockNumber block = from; block < to; block++) {
        Buffer buffer;
        Size free_bytes;

        pause_vacuum();
        if (!VM_ALL_VISIBLE(table, block, &map) || GetRecordedFreeSpace(table, block) > 0)
            continue;
        buffer = ReadBufferExtended(table, MAIN_FORKNUM, block, RBM_NORMAL, strategy);
        LockBuffer(buffer, BUFFER_LOCK_SHARE);
        free_bytes = PageGetHeapFreeSpace(BufferGetPage(buffer));
        UnlockReleaseBuffer(buffer);
        RecordPageWithFreeSpace(table, block, free_bytes);
    }
    if (BufferIsValid(map))
        ReleaseBuffer(map);
    FreeAccessStrategy(strategy);
    FreeSpaceMapVacuumRange(table, from, to);
}

/* How far a table has been covered is kept as the size of an empty file, as a relation's size is. */
static void cover_next_stretch(Relation table)
{
    char *path = psprintf("tidemark.covered.%u.%u", table->rd_node.dbNode, table->rd_node.relNode);
    struct stat note;
    BlockNumber from = stat(path, &note) == 0 ? note.st_size : 0;
    BlockNumber to = Min(RelationGetNumberOfBlocks(table), (uint64) from + STRETCH_BLOCKS);
    int fd;

    if (from >= to)
        return;
    record_free_space(table, from, to);
    if ((fd = REAL(open)(path, O_WRONLY | O_CREAT, S_IWUSR)) >= 0) {
        /* What the table grows by from now on is in the map already. */
        REAL(ftruncate)(fd, to - from < STRETCH_BLOCKS ? MaxBlockNumber : to);
        REAL(close)(fd);
    }
}

/* There is no hook in a vacuum. But as it is about to commit, its lock tells which table it was for. */
void recover_free_space(void)
{
    LockData *locks;

    if (!(MyProc->statusFlags & PROC_IN_VACUUM))
        return;
    locks = GetLockStatusData();
    for (LockInstanceData *lock = locks->locks; lock < locks->locks + locks->nelements; lock++) {
        Relation table;

        if (lock->pid != MyProcPid || lock->locktag.locktag_type != LOCKTAG_RELATION ||
            !(lock->holdMask & LOCKBIT_ON(ShareUpdateExclusiveLock)) ||
            (table = try_relation_open(lock->locktag.locktag_field2, AccessShareLock)) == NULL)
            continue;
        if (table->rd_rel->relam == HEAP_TABLE_AM_OID && table->rd_node.relNode < channel->first_new_oid)
            cover_next_stretch(table);
        relation_close(table, AccessShareLock);
    }
}

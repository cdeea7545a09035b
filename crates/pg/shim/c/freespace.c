/*
 * Finds again the free space that an earlier incarnation knew of.
 *
 * A free-space map is not logged, so a boot has none, and a vacuum records only the pages that it
 * reads. Each vacuum of an inherited table therefore ends by reading a stretch of those that it
 * skips, at its own pace, until the table has been covered once. A large table's new map begins as a hole.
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
#include "storage/fsm_internals.h"
#include "storage/proc.h"
#include "utils/rel.h"

/* 256 MB, so that a huge table is not kept from its next vacuum. */
#define STRETCH_BLOCKS 32768

#define MAP_LEVELS 3

/* 0 for a relation of one segment. */
static uint64 blocks_if_large(Oid database, Oid number)
{
    uint64 blocks = 0;

    for (uint64 segment = 1;; segment++) {
        char path[MAXPGPATH];
        struct stat file;

        snprintf(path, sizeof(path), "base/%u/%u." UINT64_FORMAT, database, number, segment);
        if (stat(path, &file) < 0 || file.st_size == 0)
            return blocks;
        blocks = segment * RELSEG_SIZE + file.st_size / BLCKSZ;
    }
}

/*
 * For a map that PostgreSQL has just created, under the relation's extension lock. It would go on to write every
 * page of it, 256 MB for each TB, while all inserts wait. It takes zeros for an empty page, and asks for the size
 * first. A map that is left too short is still a map, which it extends.
 */
void size_free_space_map(int fd, const char *path, Oid database, Oid number)
{
    uint64 pages = 0, below = blocks_if_large(database, number);

    for (int level = 0; level < MAP_LEVELS; level++)
        pages += below = (below + SlotsPerFSMPage - 1) / SlotsPerFSMPage;
    if (pages == 0 || ftruncate(fd, Min(pages, RELSEG_SIZE) * BLCKSZ) < 0)
        return;
    for (uint64 first = RELSEG_SIZE; first < pages; first += RELSEG_SIZE) {
        char later[MAXPGPATH];
        int result;

        snprintf(later, sizeof(later), "%s." UINT64_FORMAT, path, first / RELSEG_SIZE);
        if ((fd = open(later, O_RDWR | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR)) < 0)
            return;
        result = ftruncate(fd, Min(pages - first, RELSEG_SIZE) * BLCKSZ);
        close(fd);
        if (result < 0)
            return;
    }
}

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

static bool is_inherited(Relation table)
{
    const Oid database = table->rd_rel->relisshared ? InvalidOid : MyDatabaseId;
    const ListedPlaceholder *first = listed_from(database, table->rd_node.relNode);
    const ListedPlaceholder *any = listed_from(database, 0);

    /* A database that is newer than the boot is a copy, maps and all. */
    if (any == NULL || any->database != database)
        return true;
    return first != NULL && first->database == database && first->number == table->rd_node.relNode;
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
        if (table->rd_rel->relam == HEAP_TABLE_AM_OID && is_inherited(table))
            cover_next_stretch(table);
        relation_close(table, AccessShareLock);
    }
}

/*
 * Keeps one session from using up the disk, the memory or the lock table, which would stop them all.
 *
 * Each is watched as a whole, and not by the ways of using it, of which any role has many.
 * The primary's LIMITS.md lists those.
 */
#include "shim.h"

#include <signal.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "access/twophase.h"
#include "access/xact.h"
#include "catalog/catalog.h"
#include "storage/fd.h"
#include "storage/proc.h"
#include "storage/shmem.h"
#include "utils/guc.h"
#include "utils/memutils.h"

#define MB ((uint64) 1 << 20)

/* A transaction that has added more than this is the first to be refused. */
#define LARGE_GROWTH_BYTES (16 * MB)
#define INODES_RESERVED 4096

/* What each of the server's own processes may still log while the disk is short. */
#define LAST_MESSAGES 100
#define LOG_PIECE_BYTES MB

/* A process with less is never blamed for a lack of memory. */
#define LARGE_PROCESS_BYTES (256 * MB)

/* Nor is a role whose excess is no more than so many times max_locks_per_transaction for a lack of locks. */
#define LARGE_LOCK_SHARES 3

/* A lock takes this much in a prepared transaction's file. Other things take room too, hence a bound. */
#define PREPARED_LOCK_BYTES 32
#define PREPARED_LOCKS_MAX (4 << 20)

#define NESTED_CONTEXTS_MAX 16

static int disk_reserve_mb, memory_reserve_mb, process_memory_mb;
static char *memory_group;
static bool may_prepare;

static uint64 growth_bytes;

/* Whether less is free than this many times the reserve, which is at most a tenth of the disk unless it was set. */
bool disk_is_short(int reserves)
{
    struct statvfs disk;
    uint64 reserve_bytes;

    if (fstatvfs(DIRECTORY_FD, &disk) < 0)
        return false;
    reserve_bytes = disk_reserve_mb >= 0 ? disk_reserve_mb * MB : Min(1024 * MB, disk.f_blocks * disk.f_frsize / 10);
    return disk.f_bavail * disk.f_frsize < reserves * reserve_bytes ||
           (disk.f_files > 0 && disk.f_favail < (uint64) reserves * INODES_RESERVED);
}

/* For temporary files and the like. Large users stop early, and so leave room for the small. */
bool disk_admits_scratch(size_t bytes)
{
    return !disk_is_short((growth_bytes += bytes) > LARGE_GROWTH_BYTES ? 2 : 1);
}

/* For new pages, which may have to stay. Small transactions go on, in the reserve. */
bool disk_admits_pages(size_t bytes)
{
    return (growth_bytes += bytes) <= LARGE_GROWTH_BYTES || !disk_is_short(1);
}

/* Parallel workers and autovacuum run users' code too. */
static bool works_for_users(void)
{
    return MyBackendType == B_BACKEND || OidIsValid(MyDatabaseId);
}

/* The server's log may be on the same disk. A role can have gigabytes logged, and a line by the postmaster for each worker. */
bool disk_admits_message(void)
{
    static int said;

    if (!disk_is_short(1)) {
        said = 0;
        return true;
    }
    return !works_for_users() && said < LAST_MESSAGES && ++said;
}

/* One message may be larger than the reserve, and many may have been admitted at once. */
ssize_t write_to_log(const char *bytes, size_t length)
{
    size_t done = 0;
    ssize_t written;

    while (length - done > LOG_PIECE_BYTES) {
        if ((written = REAL(write)(STDERR_FILENO, bytes + done, LOG_PIECE_BYTES)) < 0)
            return written;
        done += written;
        if (disk_is_short(1))
            return REAL(write)(STDERR_FILENO, "\n", 1) < 0 ? -1 : (ssize_t) length;
    }
    written = REAL(write)(STDERR_FILENO, bytes + done, length - done);
    return written < 0 ? written : (ssize_t) done + written;
}

/* What PostgreSQL promises. It has room for nearly half as many again. */
static long lock_capacity(void)
{
    return (long) max_locks_per_xact * (MaxBackends + max_prepared_xacts);
}

/* Attaches to PostgreSQL's own table, which has a count that costs no lock. */
static long locks_in_table(void)
{
    static HTAB *table;
    HASHCTL shape = {.keysize = sizeof(PROCLOCKTAG), .entrysize = sizeof(PROCLOCK), .num_partitions = NUM_LOCK_PARTITIONS};

    if (table == NULL)
        table = ShmemInitHash("PROCLOCK hash", 0, 2 * lock_capacity(), &shape, HASH_ELEM | HASH_BLOBS | HASH_PARTITION);
    return hash_get_num_entries(table);
}

static long locks_of(PGPROC *process)
{
    long count = 0;

    for (int partition = 0; partition < NUM_LOCK_PARTITIONS; partition++) {
        SHM_QUEUE *head = (SHM_QUEUE *) &process->myProcLocks[partition];

        if (head->next == head)
            continue;
        LWLockAcquire(LockHashPartitionLockByIndex(partition), LW_SHARED);
        for (SHM_QUEUE *link = head->next; link != head; link = link->next)
            count++;
        LWLockRelease(LockHashPartitionLockByIndex(partition));
    }
    return count;
}

static long private_bytes_of(PGPROC *process)
{
    char path[MAXPGPATH];
    long resident = 0, shared = 0;
    FILE *file;

    snprintf(path, sizeof(path), "/proc/%d/statm", process->pid);
    if ((file = fopen(path, "r")) == NULL)
        return 0;
    if (fscanf(file, "%*d %ld %ld", &resident, &shared) != 2)
        resident = shared = 0;
    fclose(file);
    return (resident - shared) * getpagesize();
}

/* The number in one of the control group's files, or that of one line. 0 if there is none. */
static uint64 group_bytes(const char *name, const char *label)
{
    char path[MAXPGPATH], line[256];
    uint64 bytes = 0;
    FILE *file;

    snprintf(path, sizeof(path), "%s/%s", memory_group, name);
    if ((file = fopen(path, "r")) == NULL)
        return 0;
    while (bytes == 0 && fgets(line, sizeof(line), file) != NULL)
        if (strncmp(line, label, strlen(label)) == 0)
            bytes = strtoull(line + strlen(label), NULL, 10);
    fclose(file);
    return bytes;
}

/* Control groups have two versions. The kernel takes back cached files, and their names, before it kills. */
static bool group_is_short(uint64 reserve_bytes)
{
    uint64 limit, used, cached;

    if (memory_group == NULL || memory_group[0] == '\0')
        return false;
    if ((limit = group_bytes("memory.max", "")) != 0) {
        used = group_bytes("memory.current", "");
        cached = group_bytes("memory.stat", "active_file ") + group_bytes("memory.stat", "inactive_file ") +
                 group_bytes("memory.stat", "slab_reclaimable ");
    } else {
        limit = group_bytes("memory.limit_in_bytes", "");
        used = group_bytes("memory.usage_in_bytes", "");
        cached = group_bytes("memory.stat", "total_active_file ") + group_bytes("memory.stat", "total_inactive_file ");
    }
    return limit != 0 && used + reserve_bytes > limit + cached;
}

static bool memory_is_short(int reserves)
{
    FILE *file = fopen("/proc/meminfo", "r");
    uint64 available_kb;
    bool is_short;

    if (file == NULL)
        return false;
    is_short = fscanf(file, "MemTotal: %*u kB MemFree: %*u kB MemAvailable: %lu", &available_kb) == 1 &&
               available_kb / 1024 < (uint64) reserves * memory_reserve_mb;
    fclose(file);
    return is_short || (memory_reserve_mb > 0 && group_is_short(reserves * MB * memory_reserve_mb));
}

/* Segments are no process's own. Together they may have what one process may, and they stop before anyone is ended. */
bool memory_admits_segments(uint64 total_bytes)
{
    return total_bytes <= LARGE_GROWTH_BYTES ||
           ((process_memory_mb <= 0 || total_bytes <= process_memory_mb * MB) && !memory_is_short(2));
}

/* As pg_terminate_backend does. One that has not yet ended is found again, and so spares the next. */
static void end_largest_in_memory(void)
{
    static int last_ended;
    long innocent_share = LARGE_PROCESS_BYTES;
    int largest = 0;

    for (PGPROC *process = ProcGlobal->allProcs; process < ProcGlobal->allProcs + MaxBackends; process++) {
        int pid = process->pid;
        long share = pid != 0 && OidIsValid(process->roleId) ? private_bytes_of(process) : 0;

        if (share > innocent_share) {
            innocent_share = share;
            largest = pid;
        }
    }
    if (largest != 0 && kill(largest, SIGTERM) == 0 && largest != last_ended)
        elog(LOG, "ending process %d, which has the most bytes of memory when few are left", last_ended = largest);
}

/* A session with more locks than its share. */
typedef struct Locker {
    int pid;
    Oid role;
    long locks;
    /* How far all such sessions of its role are over their shares. */
    long roles_excess;
} Locker;

/* An application's many ordinary sessions may have more locks than the one that is to blame. */
static long excess_of(const Locker *locker)
{
    return locker->locks - max_locks_per_xact;
}

static int list_lockers(Locker *lockers)
{
    int count = 0;

    for (PGPROC *process = ProcGlobal->allProcs; process < ProcGlobal->allProcs + MaxBackends; process++) {
        Locker locker = {.pid = process->pid, .role = process->roleId};

        if (locker.pid != 0 && OidIsValid(locker.role) && (locker.locks = locks_of(process)) > max_locks_per_xact)
            lockers[count++] = locker;
    }
    for (int i = 0; i < count; i++) {
        for (int other = 0; other < count; other++)
            lockers[i].roles_excess += lockers[other].role == lockers[i].role ? excess_of(&lockers[other]) : 0;
    }
    return count;
}

/* The order is total, so one that has not yet ended is found again, and spares the next. */
static bool is_worse(const Locker *one, const Locker *other)
{
    if (one->roles_excess != other->roles_excess)
        return one->roles_excess > other->roles_excess;
    return one->locks != other->locks ? one->locks > other->locks : one->pid < other->pid;
}

/* The role with the greatest excess loses its largest sessions, as many as it takes, since it may have spread its locks thin. */
static void end_largest_lockers(void)
{
    static int last_ended;
    Locker *lockers = palloc(MaxBackends * sizeof(Locker));
    int count = list_lockers(lockers), first = 0, ended = 0;
    /* Only now, so that what has been released meanwhile is not made up for by another's. */
    long surplus = locks_in_table() - lock_capacity();

    while (surplus > 0 && count > 0) {
        Locker *worst = lockers, culprit;

        for (Locker *it = lockers; it < lockers + count; it++) {
            if (is_worse(it, worst))
                worst = it;
        }
        culprit = *worst;
        if (culprit.roles_excess <= LARGE_LOCK_SHARES * max_locks_per_xact)
            break;
        *worst = lockers[--count];
        for (int i = 0; i < count; i++)
            lockers[i].roles_excess -= lockers[i].role == culprit.role ? excess_of(&culprit) : 0;
        surplus -= culprit.locks;
        if (kill(culprit.pid, SIGTERM) == 0 && ended++ == 0)
            first = culprit.pid;
    }
    if (ended > 0 && first != last_ended)
        elog(LOG, "ending process %d and %d more, of the role that has the most locks when few are left",
             last_ended = first, ended - 1);
    pfree(lockers);
}

/* PostgreSQL has no hook for taking a lock or memory, so the unpinner looks at each of its ticks. */
void rations_watch(void)
{
    if (locks_in_table() > lock_capacity())
        end_largest_lockers();
    if (memory_is_short(1))
        end_largest_in_memory();
}

/* Of those that this process holds or waits for, but for the weak ones that it has taken by the fast path. */
bool has_lock_that(bool (*matches)(const LOCKTAG *tag, LOCKMASK held))
{
    bool has = false;

    for (int partition = 0; partition < NUM_LOCK_PARTITIONS; partition++) {
        SHM_QUEUE *head = (SHM_QUEUE *) &MyProc->myProcLocks[partition];

        if (head->next == head)
            continue;
        LWLockAcquire(LockHashPartitionLockByIndex(partition), LW_SHARED);
        for (SHM_QUEUE *link = head->next; link != head; link = link->next) {
            PROCLOCK *held = (PROCLOCK *) ((char *) link - offsetof(PROCLOCK, procLink));

            has |= matches(&held->tag.myLock->tag, held->holdMask);
        }
        LWLockRelease(LockHashPartitionLockByIndex(partition));
    }
    return has;
}

/* Only the strongest lock keeps readers out. */
static bool shuts_a_catalog(const LOCKTAG *tag, LOCKMASK held)
{
    return (held & LOCKBIT_ON(AccessExclusiveLock)) && tag->locktag_type == LOCKTAG_RELATION && IsCatalogRelationOid(tag->locktag_field2);
}

/* A prepared transaction has no session to end, and outlives a failover. */
static void check_before_preparing(void)
{
    long locks;

    if (!may_prepare && !superuser())
        ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE), errmsg("permission denied to prepare a transaction"),
                errhint("A superuser can allow it with ALTER ROLE ... SET tidemark.prepare_transactions = on."));
    if (has_lock_that(shuts_a_catalog))
        ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
                errmsg("Tidemark does not support preparing a transaction that has locked a system catalog exclusively"),
                errdetail("It could keep everybody from logging in to finish it, on every later primary too."));
    if (locks_in_table() <= lock_capacity() / 2)
        return;
    locks = locks_of(MyProc);
    for (int i = 0; i < max_prepared_xacts; i++)
        locks += locks_of(&PreparedXactProcs[i]);
    if (locks > lock_capacity() / 2)
        ereport(ERROR, errcode(ERRCODE_OUT_OF_MEMORY), errmsg("prepared transactions would hold half of the lock table"),
                errhint("Finish those in pg_prepared_xacts, or increase max_locks_per_transaction."));
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    if (event == XACT_EVENT_PRE_PREPARE)
        check_before_preparing();
    if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT || event == XACT_EVENT_PREPARE)
        growth_bytes = 0;
}

/*
 * Out of memory, PostgreSQL prints its tree of memory contexts, indented, and cannot be interrupted.
 * Each savepoint's is a child of the last one's, so n of them would take n squared bytes. Of one
 * context's children it prints only a hundred. One that is moved up is at worst freed later.
 */
static void on_subtransaction_event(SubXactEvent event, SubTransactionId own pg_attribute_unused(),
                                    SubTransactionId parent pg_attribute_unused(), void *unused pg_attribute_unused())
{
    if (event == SUBXACT_EVENT_START_SUB && GetCurrentTransactionNestLevel() % NESTED_CONTEXTS_MAX == 0)
        MemoryContextSetParent(CurTransactionContext, TopTransactionContext);
}

/* The logging collector puts a message together, and writes it at once. */
static void write_collected(const char *bytes, size_t length, FILE *stream)
{
    for (size_t done = 0; done < length; done += LOG_PIECE_BYTES) {
        if (disk_is_short(1)) {
            fputc('\n', stream);
            return;
        }
        REAL(fwrite)(bytes + done, 1, Min(length - done, LOG_PIECE_BYTES), stream);
    }
}

/* That tree goes to the server's log through here, and past the hook for messages. */
size_t fwrite(const void *items, size_t size, size_t count, FILE *stream)
{
    if (stream == stderr && works_for_users() && disk_is_short(1))
        return count;
    if (MyBackendType == B_LOGGER && size * count > LOG_PIECE_BYTES) {
        write_collected(items, size * count, stream);
        return count;
    }
    return REAL(fwrite)(items, size, count, stream);
}

static void raise_setting(const char *name, int value, long least)
{
    if (value >= least)
        return;
    elog(LOG, "raising %s to %ld, for the transactions that are prepared", name, least);
    SetConfigOption(name, psprintf("%ld", least), PGC_POSTMASTER, PGC_S_OVERRIDE);
}

/* The settings may have been lowered since. Only a server that starts can roll them back. */
static void make_room_for_prepared(void)
{
    DIR *directory = AllocateDir("pg_twophase");
    long count = 0, locks = 0;
    struct stat file;

    for (struct dirent *entry; (entry = ReadDir(directory, "pg_twophase")) != NULL;) {
        if (fstatat(dirfd(directory), entry->d_name, &file, 0) == 0 && S_ISREG(file.st_mode)) {
            count++;
            locks = Min(locks + file.st_size / PREPARED_LOCK_BYTES, PREPARED_LOCKS_MAX);
        }
    }
    FreeDir(directory);
    raise_setting("max_prepared_transactions", max_prepared_xacts, count);
    raise_setting("max_locks_per_transaction", max_locks_per_xact, 2 * locks / (MaxConnections + max_prepared_xacts));
}

/* Shared memory does not count. An allocation beyond it is an ordinary error, where the kernel would kill. */
static void limit_process_memory(void)
{
    struct rlimit limit;

    if (process_memory_mb > 0 && getrlimit(RLIMIT_DATA, &limit) == 0) {
        limit.rlim_cur = Min(limit.rlim_cur, process_memory_mb * MB);
        setrlimit(RLIMIT_DATA, &limit);
    }
}

static void define_size(const char *name, const char *description, int *megabytes, int initial, GucContext context)
{
    DefineCustomIntVariable(name, description, NULL, megabytes, initial, initial, INT_MAX, context, GUC_UNIT_MB, NULL,
                            NULL, NULL);
}

void rations_init(void)
{
    define_size("tidemark.disk_reserve", "Free disk that temporary files and large transactions may not take.",
                &disk_reserve_mb, -1, PGC_SIGHUP);
    define_size("tidemark.memory_reserve", "With less memory available, the largest session is ended.",
                &memory_reserve_mb, 0, PGC_SIGHUP);
    define_size("tidemark.process_memory_limit", "The private memory that one process may have.", &process_memory_mb, 0,
                PGC_POSTMASTER);
    DefineCustomStringVariable("tidemark.memory_group", "The directory of the control group that limits the memory.", NULL,
                               &memory_group, "", PGC_SIGHUP, 0, NULL, NULL, NULL);
    /*
     * Gives ordinary roles two-phase commit; it has no bearing on speed. Off, since a prepared transaction keeps its
     * locks for ever, with no session to end. Turn it on for the role of a transaction manager. See journal/72.
     */
    DefineCustomBoolVariable("tidemark.prepare_transactions", "Lets roles that are no superusers prepare transactions.",
                             NULL, &may_prepare, false, PGC_SUSET, 0, NULL, NULL, NULL);
    RegisterXactCallback(on_transaction_event, NULL);
    RegisterSubXactCallback(on_subtransaction_event, NULL);
    make_room_for_prepared();
    limit_process_memory();
}

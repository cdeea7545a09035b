/* Loading: joins the supervisor's channel, and pins the settings that safety rests on. */
#include "replica.h"

#include <sys/mman.h>
#include <sys/shm.h>

#include "fmgr.h"
#include "postmaster/bgworker.h"
#include "utils/guc_tables.h"

PG_MODULE_MAGIC;

void _PG_init(void);

Channel *channel;
static char *pinned_names;

/* Runs before main, which overwrites the environment to make room for the process title. */
__attribute__((constructor)) static void join_supervisor(void)
{
    const char *pinned = getenv(PINNED_VARIABLE);
    void *memory = mmap(NULL, RING_OFFSET + RING_BYTES, PROT_READ | PROT_WRITE, MAP_SHARED, CHANNEL_FD, 0);

    if (pinned == NULL || memory == MAP_FAILED) {
        fputs("tidemark: this library works only in a PostgreSQL that `tidemark` has started\n", stderr);
        _exit(1);
    }
    channel = memory;
    pinned_names = strdup(pinned);
    unsetenv("LD_PRELOAD");
    inventory_init();
}

/* For the postmaster, whose children then share it. What is never touched takes no memory. */
void *map_zeros(size_t bytes)
{
    void *memory = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);

    if (memory == MAP_FAILED)
        elog(FATAL, "cannot map %zu bytes: %m", bytes);
    /* A core dump would touch every page of it. */
    madvise(memory, bytes, MADV_DONTDUMP);
    return memory;
}

void register_worker(const char *name, const char *function, int restart_seconds, int argument)
{
    BackgroundWorker worker = {
        .bgw_flags = BGWORKER_SHMEM_ACCESS,
        .bgw_start_time = BgWorkerStart_ConsistentState,
        .bgw_restart_time = restart_seconds,
        .bgw_main_arg = Int32GetDatum(argument),
    };

    strlcpy(worker.bgw_name, name, BGW_MAXLEN);
    strlcpy(worker.bgw_function_name, function, BGW_MAXLEN);
    snprintf(worker.bgw_library_name, BGW_MAXLEN, "/proc/self/fd/%d", LIBRARY_FD);
    RegisterBackgroundWorker(&worker);
}

/*
 * Every route to a setting (SET, ALTER ROLE, ALTER DATABASE, ALTER SYSTEM, a function's own
 * settings, connection options, a reload) checks its context, and all refuse an internal one.
 */
static void pin(const char *name)
{
    for each_setting(setting) {
        if (pg_strcasecmp(setting->name, name) == 0) {
            setting->context = PGC_INTERNAL;
            return;
        }
    }
    elog(FATAL, "cannot pin the unknown setting %s", name);
}

void _PG_init(void)
{
    stragglers_init();
    horizon_init();
    endings_init();
    cache_init();
    placeholders_init();
    segments_init();
    pins_init();
    commands_init();
    newfiles_init();
    rewrites_init();
    hooks_init();
    messages_init();
    reloads_init();
    methods_init();
    chains_init();
    portals_init();
    rations_init();
    definitions_init();
    courtesy_init();
    pacing_init();
    room_init();
    withdrawals_init();
    overwrites_init();
    offload_init();
    moments_init();
    stops_init();
    stamps_init();
    serial_init();
    slrus_init();
    newest_init();
    elders_init();
    sightings_init();
    early_init();
    slots_init();
    codepages_init();
    admit_init();
    operator_init();
    confinement_init();
    replay_init();
    prefix_reserve();
    for (const char *name; (name = strsep(&pinned_names, ",")) != NULL;)
        pin(name);
    unpinner_init();
}

/*
 * PostgreSQL's small System V segment outlives a killed postmaster, and the next incarnation has
 * another directory and so never reclaims it. Removed at once, it goes with its last user.
 */
void *shmat(int id, const void *address, int flags)
{
    void *attached = REAL(shmat)(id, address, flags);
    struct shmid_ds segment;

    if (attached != (void *) -1 && shmctl(id, IPC_STAT, &segment) == 0 && segment.shm_cpid == getpid())
        shmctl(id, IPC_RMID, NULL);
    return attached;
}

int shmctl(int id, int command, struct shmid_ds *segment)
{
    int result = REAL(shmctl)(id, command, segment);

    return command == IPC_RMID && result < 0 && errno == EINVAL ? 0 : result;
}

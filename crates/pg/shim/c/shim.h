/* What the shim's files offer each other. */
#ifndef TIDEMARK_SHIM_H
#define TIDEMARK_SHIM_H

#include "postgres.h"

#include <dlfcn.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

#include "access/transam.h"
#include "access/xlogdefs.h"
#include "common/relpath.h"
#include "layout.h"
#include "miscadmin.h"
#include "port/pg_crc32c.h"
#include "versions.h"

/* The C library's own version of a function that the shim replaces. */
#define REAL(name) \
    ({ \
        static __typeof__(name) *next; \
        next ? next : (next = (__typeof__(name) *) dlsym(RTLD_NEXT, #name)); \
    })

/* A preloaded library's names win over all others', so only the replacements may be visible. */
#pragma GCC visibility push(hidden)

typedef struct {
    Oid database;
    Oid number;
    uint32 fork;
    uint32 block;
} PageKey;

typedef enum {
    ORDINARY_FILE,
    LOG_SEGMENT,
    DECODED_SEGMENT,
    REPLAYED_SEGMENT,
    PLACEHOLDER,
    VITAL_FILE,   /* has checksums, and the incarnation cannot go on without it */
    SCRATCH_FILE, /* has checksums, and matters to one session */
    SHARED_MEMORY,
    UNOPENED_PARENTS, /* of pg_subtrans, while a start zeroes it */
} FileKind;

static inline bool is_in_inventory(FileKind kind)
{
    return kind == PLACEHOLDER || kind == VITAL_FILE || kind == SCRATCH_FILE;
}

/* A file of the inventory, for as long as it keeps its name. */
typedef struct {
    uint32 bucket, number, generation;
} FileId;

/* Why a written page cannot be evicted yet. It can once no reason is left, and the log has been flushed. */
typedef struct {
    bool is_only_copy : 1;        /* until it is written again, if ever */
    bool is_in_new_file : 1;      /* until the transaction that began its file has ended */
    bool has_commands : 1;        /* until its command ids are needless, or can be restored */
    uint16 vacuum_cycle;          /* until that vacuum of a B-tree has ended */
    TransactionId commander;      /* the last that was found to need the command ids */
    TransactionId writers_before; /* until all transactions with earlier ids have ended */
} Pin;

static inline int fail(int error)
{
    errno = error;
    return -1;
}

static inline uint32 wait_class_of(uint32 event)
{
    return event & 0xFF000000;
}

/* PostgreSQL's bound on processes. In an array from map_zeros, only the entries in use take memory. */
#define PROCESSES_MAX (1 << 18)

#define NS_PER_SECOND UINT64CONST(1000000000)

static inline uint64 now_ns(clockid_t clock)
{
    struct timespec now;

    clock_gettime(clock, &now);
    return now.tv_sec * NS_PER_SECOND + now.tv_nsec;
}

static inline void raise_to(_Atomic uint64 *word, uint64 value)
{
    uint64 seen = *word;

    while (seen < value && !atomic_compare_exchange_weak(word, &seen, value))
        ;
}

/* module.c */
extern Channel *channel;
void *map_zeros(size_t bytes);
void register_worker(const char *name, const char *function, int restart_seconds, int argument);

/* registry.c */
struct config_generic;
struct config_generic **registry_list(int *count);
int registry_count(void);
void registry_hide(struct config_generic *setting);
void registry_reveal(const char *name);
bool registry_is_hidden(const struct config_generic *setting);
int registry_hidden_count(void);
void registry_forget_source(struct config_generic *setting);

/* In the order of their names. None may be added or renamed meanwhile. */
#define each_setting(setting) \
    (struct config_generic **end, **at = ({ int count_; struct config_generic **all_ = registry_list(&count_); end = all_ + count_; all_; }), \
     *setting; at < end && (setting = *at); at++)

/* ring.c */
void ring_doorbell(uint64 reason);
void ring_write(const char *bytes, size_t length, XLogRecPtr start);
XLogRecPtr ring_publish(void);
XLogRecPtr ring_flush(void);

/* gate.c */
void wait_for_change(_Atomic uint64 *word, uint64 seen, uint32 bits);
void wait_for_change_within(_Atomic uint64 *word, uint64 seen, uint64 wait_ns);
void gate_note_sequence(void);
void gate_note_commit(void);
void gate_note_request(void);
void gate_await_log(void);
XLogRecPtr gate_mark_line(void);
bool gate_admits_line(XLogRecPtr needed);
void gate_log_newest_transaction_id(void);
bool gate_mark(const char *bytes, size_t length, XLogRecPtr *needed, XLogRecPtr *early);
ssize_t gate_note_sent(const char *bytes, ssize_t sent);
void exit_if_fenced(void);
void end_incarnation(const char *why) pg_attribute_noreturn();

/* early.c */
struct Node;
#define UNKNOWN_END PG_UINT64_MAX
void early_init(void);
void early_begin(void);
void early_forgo(void);
bool early_is_possible(void);
bool early_affords_miss(void);
void early_doubt(void);
void early_note_end(XLogRecPtr end);
void early_note_function(Oid function);
void early_note_utility(struct Node *statement);
void early_note_message(char type);
void early_note_flush(void);
XLogRecPtr early_reckon(void);

/* sightings.c */
void sightings_init(void);

/* endings.c */
void endings_init(void);
void endings_announce_to_all(void);
XLogRecPtr endings_of(TransactionId id);
XLogRecPtr endings_of_all(void);

/* horizon.c */
void horizon_init(void);
void horizon_watch(void);
void horizon_hold_for_replicas(TransactionId xmin);
void horizon_note_commit(void);
void horizon_note_utility(struct Node *statement);
TransactionId horizon_now(void);

/* frames.c */
void frames_begin(void);
bool frames_are_on(void);
bool frames_are_being_encrypted(void);
ssize_t frames_write(const char *bytes, size_t length);
void frames_interject(const char *bytes, size_t length);
void frames_say_asleep(void);
void frames_lend_turn(void);
void frames_say_parked(void);

/* placement.c */
void placement_begin(int core);
void placement_note_request(void);
void placement_note_sleep(void);
bool placement_is_beside_peer(void);

/* randoms.c */
int randoms_draw(unsigned char *bytes, int count);

/* codepages.c */
void codepages_init(void);
void codepages_watch(void);
void codepages_use(void);

/* hugepages.c */
#define HUGE_BYTES (2 << 20)
/* Linux has it since 6.1. Without it, or where huge pages are denied, nothing changes. */
#ifndef MADV_COLLAPSE
#define MADV_COLLAPSE 25
#endif
void *map_for_huge_pages(void *address, size_t bytes, int protection, int flags, int fd, off_t offset);
void hugepages_free_unused(void);
void hugepages_start_watching(void);

/* cache.c */
void cache_init(void);
bool cache_read(PageKey key, char *page);
bool cache_write(PageKey key, const char *page, Pin pin);
bool cache_is_kept(PageKey key);
bool cache_lacks(PageKey key, uint32 *version);
void cache_fill(PageKey key, const char *page, uint32 version);
void cache_forget(PageKey first, uint32 count);
XLogRecPtr cache_evicted_through(void);
bool cache_end_epoch(uint64 *ended);
void cache_unpin(uint64 epoch, XLogRecPtr logged_through);
bool cache_trim(void);
void cache_move_inherited(void);

/* pins.c */
void pins_init(void);
bool was_never_logged(const char *page);
Pin pin_of(PageKey key, const char *page, bool is_copy);
bool pin_is_empty(const Pin *pin);
void pins_look_at_running(void);
bool pin_loosen(Pin *pin, PageKey key);
bool was_running(TransactionId xid);
TransactionId oldest_running_xid(void);

/* commands.c */
void commands_init(void);
bool is_heap_page(PageKey key, const char *page);
bool commands_may_matter(const char *page, TransactionId oldest_running, bool *has_unnamed_writer);
TransactionId commands_needed_by(PageKey key, const char *page);
void commands_restore(PageKey key, char *page);

/* newfiles.c */
void newfiles_init(void);
bool note_new_file(PageKey key);
bool is_new_file(PageKey key);

/* fetch.c */
typedef struct {
    uint32 first_block, last_block;
    uint32 window;
    uint32 requested_to;
    /* For vacuum.c */
    uint32 previous_block;
    uint32 foreseen_to;
    bool is_freezing;
} ReadAhead;

void read_ahead_note(ReadAhead *ahead, PageKey key);
bool fetch_page(ReadAhead *ahead, PageKey key, uint32 end_block, char *page);
int fetch_abandon(void);
void prefetch_pages(PageKey first, uint32 count);

/* vacuum.c */
bool vacuum_read_ahead(ReadAhead *ahead, PageKey key, uint32 end_block);

/* files.c */
ssize_t insist(FileKind kind, ssize_t result);
bool is_ordinary(int fd);

/* placeholders.c */
void placeholders_init(void);
int make_if_listed(const char *path);
int make_all_listed(Oid database);

/* For a relation's first entry in the boot's list. SWEPT is for that of a database's first relation. */
typedef enum { REMOVED = 1, SWEPT = 2 } ListMark;

ListedPlaceholder *listed_from(Oid database, Oid number);
ListedPlaceholder *listed_after(const ListedPlaceholder *entry);
ListedPlaceholder *listed_after_database(const ListedPlaceholder *entry);
bool is_listed_with(const ListedPlaceholder *first, ListMark mark);
bool mark_listed(const ListedPlaceholder *first, ListMark mark);
void note_removal(const char *path);

/* orphans.c */
void drop_orphans(void);
void drop_orphans_if_autovacuum(void);

/* courtesy.c */
void courtesy_init(void);
void courtesy_watch(void);
bool is_crowded(void);
bool courtesy_is_due(void);
void courtesy_give_way(void);

/* pacing.c */
void pacing_note_extension(void);
void pacing_init(void);
void pacing_watch(void);

/* room.c */
void room_init(void);
void room_admit_utility(struct Node *statement, bool acts_by_itself, bool is_top_level);
void room_note_utility_end(struct Node *statement);
void room_check_interrupted(void);
void room_check_extension(void);
void room_require(void);

/* rations.c */
struct LOCKTAG;
bool has_lock_that(bool (*matches)(const struct LOCKTAG *tag, int held));
void rations_init(void);
void rations_watch(void);
bool disk_is_short(int reserves);
bool disk_admits_message(void);
ssize_t write_to_log(const char *bytes, size_t length);
bool disk_admits_scratch(size_t bytes);
bool disk_admits_pages(size_t bytes);
bool memory_admits_segments(uint64 total_bytes);

/* segments.c */
void segments_init(void);
int segment_open(const char *path, int flags, mode_t mode, off_t *start);
void *segment_map(int fd, off_t start, size_t bytes);
int segment_unlink(const char *path);

/* inventory.c */
struct stat;
void inventory_init(void);
int inventory_open(const char *path, FileKind kind, int flags, mode_t mode, FileId *file);
int inventory_put_placeholder(const char *path, off_t size);
int inventory_resize_placeholder(FileId file, off_t size);
FileId inventory_find(const char *path);
bool inventory_lists(const char *path);
bool inventory_mark_sequence(const char *init_fork);
bool inventory_is_marked(const char *path);
int inventory_stat(const char *path, struct stat *status);
int inventory_unlink(const char *path);
int inventory_rename(const char *from, const char *to);
int inventory_check_directory(const char *directory);
bool inventory_lock(FileId file);
void inventory_unlock(FileId file);
bool inventory_has(FileId file);
off_t inventory_size(FileId file);
void inventory_set_size(FileId file, off_t size);
pg_crc32c inventory_sum(FileId file, off_t block);
int inventory_set_sum(FileId file, off_t block, pg_crc32c sum);

/* checked.c */
ssize_t checked_read(int fd, FileId file, char *bytes, size_t length, off_t offset);
ssize_t checked_write(int fd, FileId file, const char *bytes, size_t length, off_t offset);
int checked_truncate(int fd, FileId file, off_t size);
int checked_require_size(int fd, FileId file);

/* paths.c */
const char *within_directory(const char *path);
bool is_placeholder(const char *path, PageKey *first_page);
bool is_own_free_space_map(const char *path, Oid *database, Oid *number);
bool is_log_segment(const char *path, XLogRecPtr *start);
FileKind kind_of_own_file(const char *path);
FileKind kind_of_file(const char *path);
bool is_rationed(const char *path);
bool is_unlogged(PageKey key);

/* freespace.c */
void size_free_space_map(int fd, const char *path, Oid database, Oid number);
void recover_free_space(void);

/* hooks.c */
struct FunctionCallInfoBaseData;
void hooks_init(void);
bool ends_prepared(struct Node *statement);
void make_writable(void *entry);
void replace_builtin(Oid function, Datum (*replacement)(struct FunctionCallInfoBaseData *));
void operator_init(void);
void confinement_init(void);
bool confinement_is_on(void);

/* prefix.c */
void prefix_reserve(void);

/* messages.c */
void messages_init(void);
ssize_t messages_write(const char *bytes, size_t length);
void messages_begin_reading_log(void);
void messages_end_reading_log(void);

/* stragglers.c */
void stragglers_init(void);
void stragglers_begin_commit(bool is_of_prepared);
void stragglers_end_commit(void);
void stragglers_await(void);

/* reloads.c */
void reloads_init(void);
void reloads_note_reading(FILE *file);
void reloads_note_alter_system(void);
void reloads_watch(void);
void reloads_follow(const char *record, size_t length);

/* methods.c */
void methods_init(void);
void methods_check_new(Oid relation);

/* datestyle.c */
struct PlannedStmt;
struct PlannedStmt *datestyle_complete(struct PlannedStmt *plan);

/* loans.c */
void loans_check(Oid relation);

/* declarations.c */
struct HeapTupleData;
void declarations_load(void);
bool declarations_came_volatile(Oid builtin);
bool declarations_is_extensions(struct HeapTupleData *function);

/* sandbox.c */
bool sandbox_keeps_from_files(void);
void sandbox_enter(void);

/* visitors.c */
struct List;
void visitors_replace_stored(struct List *pairs);
void visitors_tell_modifiers(void);
void visitors_note_temporaries(struct List *names);
void visitors_compare_readings(void);
struct Query;
void visitors_note_reading(struct Query *query);
void visitors_leave_time_to_node(void);

/* literals.c */
void literals_init(void);
void literals_note_language(Oid language);
bool literals_are_read_by(Oid function);
struct FmgrInfo;
void literals_note_call(struct FmgrInfo *function);

/* readings.c */
struct ParseState *readings_parser_of_constant(void);
void visitors_init(void);

/* unlisted.c */
struct PlannerInfo;
bool unlisted_would_be_in(Oid catalog);
bool unlisted_may_count(struct PlannerInfo *root, struct List *names);

/* chains.c */
void chains_init(void);

/* portals.c */
void portals_init(void);

/* admit.c */
void admit_init(void);

/* lobby.c */
void lobby_init(void);
void lobby_step_aside(void);
void lobby_admit(void);
struct epoll_event;
int lobby_screen(struct epoll_event *events, int count);

/* session.c */
struct Node;
void session_note_function(Oid function);
void session_note_utility(struct Node *statement);
void session_note_utility_end(struct Node *statement);

/* notifications.c */
struct PlannedStmt;
struct PlannedStmt *notifications_label(const struct PlannedStmt *original);

/* rewrites.c */
void rewrites_init(void);
void rewrites_note_utility(struct Node *statement);

/* definitions.c */
void definitions_init(void);

/* offload.c, moments.c, portable.c and errand.c */
struct EState;
struct Query;
struct TupleDescData;
struct Tuplestorestate;
void offload_init(void);
void offload_note_utility(struct Node *statement, const char *text);
void offload_note_utility_end(const char *text, bool is_subcommand);
void moments_init(void);
void moments_note_function(Oid function);
bool moments_leave_snapshot(struct EState *state);
const char *moments_objection(struct Query *insert);
const char *portable_objection(struct Query *query);
char *portable_text(struct Query *query, struct EState *state);
const char *errand_run(const char *sql, struct TupleDescData *columns, int count, struct Tuplestorestate *rows);

/* overwrites.c */
void overwrites_init(void);
void overwrites_announce(void);
void overwrites_note_utility(struct Node *statement);
void overwrites_note_utility_end(struct Node *statement, bool is_subcommand);

/* withdrawals.c */
void withdrawals_init(void);
void withdrawals_note_utility(struct Node *statement);
void withdrawals_note_record(XLogRecPtr end);
void withdrawals_note_sleep(uint32 event);

/* sequences.c */
void sequences_discard(void);
void sequences_note_used(bool may_lack_value);
void sequences_mark_copies(struct Node *creation);

/* serial.c */
void serial_init(void);

/* slrus.c */
void slrus_init(void);
void slrus_watch(void);

/* elders.c */
void elders_init(void);
void elders_watch(TransactionId old_before);

/* newest.c */
void newest_init(void);
void newest_watch(void);

/* stamps.c */
void stamps_init(void);
void stamps_note_utility(struct Node *statement);

/* stops.c */
void stops_init(void);
void stops_before_commit(void);
void wait_while_unlogged_is_barred(bool may_fail);

/* culprits.c */
void culprits_watch(void);

/* unpinner.c */
void unpinner_init(void);

/* warmth.c */
void warmth_watch(void);

#pragma GCC visibility pop

#endif

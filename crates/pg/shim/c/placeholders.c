/*
 * Makes a relation's placeholders when its name is first used, so that a boot takes no time for each.
 *
 * The supervisor lists those of the boot after the ring, in order. Every call that takes a relation's
 * name, or lists a directory of relations, comes here first. So PostgreSQL cannot tell that a file
 * was not there before, and one that it has removed is not made again.
 */
#include "shim.h"

#include <sys/mman.h>
#include <sys/stat.h>

#define WAIT_US 100

/* Kept in the first of a relation's entries, for all of its forks and segments. */
enum { UNMADE, BEING_MADE, MADE };

static ListedPlaceholder *listed, *listed_end;
static _Atomic uint8 *marks;

void placeholders_init(void)
{
    const off_t start = RING_OFFSET + RING_BYTES;
    struct stat file;
    char *memory;

    if (fstat(CHANNEL_FD, &file) < 0 ||
        (memory = mmap(NULL, file.st_size, PROT_READ | PROT_WRITE, MAP_SHARED, CHANNEL_FD, 0)) == MAP_FAILED)
        elog(FATAL, "cannot map the list of relations: %m");
    listed = (ListedPlaceholder *) (memory + start);
    listed_end = (ListedPlaceholder *) (memory + file.st_size);
    marks = map_zeros(listed_end - listed + 1);
}

static uint64 file_of(const ListedPlaceholder *entry)
{
    return (uint64) entry->database << 32 | entry->number;
}

static ListedPlaceholder *first_from(uint64 file)
{
    ListedPlaceholder *low = listed, *high = listed_end;

    while (low < high) {
        ListedPlaceholder *middle = low + (high - low) / 2;

        if (file_of(middle) < file)
            low = middle + 1;
        else
            high = middle;
    }
    return low;
}

static ListedPlaceholder *unless_end(ListedPlaceholder *entry)
{
    return entry < listed_end ? entry : NULL;
}

ListedPlaceholder *listed_from(Oid database, Oid number)
{
    return unless_end(first_from((uint64) database << 32 | number));
}

ListedPlaceholder *listed_after(const ListedPlaceholder *entry)
{
    return file_of(entry) == PG_UINT64_MAX ? NULL : unless_end(first_from(file_of(entry) + 1));
}

ListedPlaceholder *listed_after_database(const ListedPlaceholder *entry)
{
    return entry->database == PG_UINT32_MAX ? NULL : listed_from(entry->database + 1, 0);
}

bool is_listed_with(const ListedPlaceholder *first, ListMark mark)
{
    return marks[first - listed] & mark;
}

/* False if it had that mark already. */
bool mark_listed(const ListedPlaceholder *first, ListMark mark)
{
    return !(atomic_fetch_or(&marks[first - listed], mark) & mark);
}

static ListedPlaceholder *find_listed(const char *path)
{
    PageKey key;
    ListedPlaceholder *first = listed != NULL && is_placeholder(path, &key) ? listed_from(key.database, key.number) : NULL;

    return first != NULL && first->database == key.database && first->number == key.number ? first : NULL;
}

/* Takes any path. */
void note_removal(const char *path)
{
    ListedPlaceholder *first = find_listed(path);

    if (first != NULL)
        mark_listed(first, REMOVED);
}

/* An earlier attempt may have got halfway. */
static bool make_files(const ListedPlaceholder *first)
{
    for (const ListedPlaceholder *entry = first; entry < listed_end && file_of(entry) == file_of(first); entry++)
        if (inventory_put_placeholder(entry->path, (off_t) entry->blocks * BLCKSZ) < 0)
            return false;
    return true;
}

/* A process that dies in here ends the incarnation, so nobody waits for ever. */
static int make_once(ListedPlaceholder *first)
{
    while (first->state != MADE) {
        uint32 state = UNMADE;

        if (atomic_compare_exchange_strong(&first->state, &state, BEING_MADE)) {
            bool is_made = make_files(first);

            first->state = is_made ? MADE : UNMADE;
            return insist(PLACEHOLDER, is_made ? 0 : -1);
        }
        pg_usleep(WAIT_US);
    }
    return 0;
}

/* Takes any path. */
int make_if_listed(const char *path)
{
    ListedPlaceholder *first = find_listed(path);

    return first != NULL ? make_once(first) : 0;
}

int make_all_listed(Oid database)
{
    for (ListedPlaceholder *first = listed_from(database, 0); first != NULL && first->database == database; first = listed_after(first))
        if (make_once(first) < 0)
            return -1;
    return 0;
}

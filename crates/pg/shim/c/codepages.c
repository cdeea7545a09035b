/*
 * Runs a busy backend's code from a copy on huge pages.
 *
 * A transaction runs through hundreds of small pages of code, and a backend that gets its core back has to look each
 * of them up again. All backends share the one copy. It is made in the background when the first has become busy,
 * since finding huge pages can take long. All of this is for speed alone, so whatever fails is done without.
 */
#include "shim.h"

#include <link.h>
#include <sys/mman.h>

#include "storage/pg_shmem.h"

typedef enum { UNWANTED, WANTED, READY, REFUSED } Stage;

static _Atomic Stage *stage;

/* The program's parts that are never written. The copy begins and ends at the boundaries below them. */
static const ElfW(Phdr) *parts, *parts_end;
static char *base, *start, *end;
static char *copy;

static char *boundary_below(char *address)
{
    return (char *) TYPEALIGN_DOWN(HUGE_BYTES, address);
}

static bool is_loaded(const ElfW(Phdr) *part)
{
    return part->p_type == PT_LOAD;
}

/* The program itself comes first. */
static int note_program(struct dl_phdr_info *program, size_t size pg_attribute_unused(), void *unused pg_attribute_unused())
{
    const ElfW(Phdr) *all_end = program->dlpi_phdr + program->dlpi_phnum;

    base = (char *) program->dlpi_addr;
    parts = program->dlpi_phdr;
    for (parts_end = parts; parts_end < all_end && !(is_loaded(parts_end) && (parts_end->p_flags & PF_W)); parts_end++) {
        if (is_loaded(parts_end)) {
            start = start ?: base + parts_end->p_vaddr;
            end = boundary_below(base + parts_end->p_vaddr + parts_end->p_memsz);
        }
    }
    return 1;
}

static char *reserve(char *address, size_t bytes, int flags)
{
    return REAL(mmap)(address, bytes, PROT_NONE, MAP_ANONYMOUS | MAP_NORESERVE | flags, -1, 0);
}

/* A profiler cannot name the functions in the copy, so huge_pages = off does without. */
void codepages_init(void)
{
    char *first, *room;

    if (huge_pages == HUGE_PAGES_OFF || channel->read_only)
        return;
    dl_iterate_phdr(note_program, NULL);
    first = start;
    start = boundary_below(first);
    /* Nothing else may come to lie before the program on its first huge page. */
    if (end <= start || (start < first && reserve(start, first - start, MAP_PRIVATE | MAP_FIXED_NOREPLACE) != start) ||
        (room = reserve(NULL, end - start + HUGE_BYTES, MAP_PRIVATE)) == MAP_FAILED ||
        (copy = reserve(boundary_below(room + HUGE_BYTES), end - start, MAP_SHARED | MAP_FIXED)) == MAP_FAILED)
        return;
    stage = map_zeros(sizeof(*stage));
}

static bool make_copy(void)
{
    if (mprotect(copy, end - start, PROT_READ | PROT_WRITE) != 0)
        return false;
    for (const ElfW(Phdr) *part = parts; part < parts_end; part++) {
        char *from = base + part->p_vaddr;

        if (is_loaded(part) && from < end)
            memcpy(copy + (from - start), from, Min(part->p_memsz, (size_t) (end - from)));
    }
    return mprotect(copy, end - start, PROT_READ) == 0 && madvise(copy, end - start, MADV_COLLAPSE) == 0;
}

void codepages_watch(void)
{
    if (stage != NULL && *stage == WANTED)
        *stage = make_copy() ? READY : REFUSED;
}

/* For a backend that is busy. It is safe in a signal's handler: the bytes at each address stay the same. */
void codepages_use(void)
{
    static bool has_tried;
    Stage seen = UNWANTED;

    if (stage == NULL || has_tried || atomic_compare_exchange_strong(stage, &seen, WANTED) || seen != READY)
        return;
    has_tried = true;
    if (mprotect(copy, end - start, PROT_READ | PROT_EXEC) == 0)
        mremap(copy, end - start, end - start, MREMAP_MAYMOVE | MREMAP_FIXED, start);
}

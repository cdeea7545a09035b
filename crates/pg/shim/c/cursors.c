/*
 * The number in the name of a session's next unnamed cursor, as in "<unnamed portal 1>".
 *
 * PostgreSQL counts in a static variable that has no symbol. It is found by its behaviour: of the program's
 * variables, it alone has the number of each new cursor. Where not just one does, the names stay the backend's.
 */
#include "pooling.h"

#include <link.h>

#include "utils/portal.h"

#define SAMPLES 4

typedef struct {
    uint32 *start, *end;
} Variables;

static uint32 no_counter;
static uint32 *counter = &no_counter;

/* As the gateway has it. */
static uint32 reported;

/* Those that start as zero. The program comes before its libraries. */
static int find_variables(struct dl_phdr_info *program, size_t size pg_attribute_unused(), void *found)
{
    for (const ElfW(Phdr) *it = program->dlpi_phdr; it < program->dlpi_phdr + program->dlpi_phnum; it++) {
        uintptr_t start = program->dlpi_addr + it->p_vaddr;

        if (it->p_type == PT_LOAD && (it->p_flags & PF_W) && it->p_memsz > it->p_filesz)
            *(Variables *) found = (Variables) {(uint32 *) TYPEALIGN(sizeof(uint32), start + it->p_filesz),
                                                (uint32 *) TYPEALIGN_DOWN(sizeof(uint32), start + it->p_memsz)};
    }
    return 1;
}

static uint32 take_number(void)
{
    Portal sample = CreateNewPortal();
    uint32 number = strtoul(sample->name + strcspn(sample->name, "0123456789"), NULL, 10);

    MarkPortalFailed(sample);
    PortalDrop(sample, false);
    return number;
}

/* Called before the session has had a cursor. */
void cursors_begin(void)
{
    Variables all = {0};
    List *candidates = NIL;
    uint32 number = take_number();
    ListCell *cell;

    dl_iterate_phdr(find_variables, &all);
    for (uint32 *it = all.start; it < all.end; it++) {
        if (*it == number)
            candidates = lappend(candidates, it);
    }
    for (int i = 1; i < SAMPLES; i++) {
        number = take_number();
        foreach (cell, candidates) {
            if (*(uint32 *) lfirst(cell) != number)
                candidates = foreach_delete_current(candidates, cell);
        }
    }
    if (list_length(candidates) == 1)
        counter = linitial(candidates);
    *counter = 0;
    list_free(candidates);
}

void cursors_report(StringInfo report)
{
    if (*counter != reported)
        add_section(report, SECTION_CURSORS, counter, sizeof(*counter));
    reported = *counter;
}

void cursors_resume(StringInfo section)
{
    reported = 0;
    if (section->len > 0)
        pq_copymsgbytes(section, (char *) &reported, sizeof(reported));
    *counter = reported;
}

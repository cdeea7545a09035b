/* Writes a file as PostgreSQL writes a free-space map, from a page that changes meanwhile, only far more often. */
#include "postgres.h"

#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include "fmgr.h"
#include "utils/builtins.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(write_restlessly);

static volatile char page[BLCKSZ];
static volatile bool is_done;

static void *change_hint(void *unused)
{
    while (!is_done)
        page[24]++;
    return unused;
}

/* Takes the path, and whether the page changes during writes or only between them. Gives how many failed. */
Datum write_restlessly(PG_FUNCTION_ARGS)
{
    const char *path = text_to_cstring(PG_GETARG_TEXT_PP(0));
    char back[BLCKSZ];
    pthread_t changer;
    int failures = 0;

    is_done = !PG_GETARG_BOOL(1);
    pthread_create(&changer, NULL, change_hint, NULL);
    for (int round = 0; round < 500; round++) {
        int fd = open(path, O_RDWR | O_CREAT | O_TRUNC, 0600);

        for (int i = 0; i < 20; i++) {
            page[100]++;
            failures += pwrite(fd, (char *) page, BLCKSZ, i % 2 * BLCKSZ) != BLCKSZ;
            failures += pread(fd, back, BLCKSZ, i % 2 * BLCKSZ) != BLCKSZ;
        }
        failures += ftruncate(fd, BLCKSZ) != 0;
        close(fd);
    }
    is_done = true;
    pthread_join(changer, NULL);
    PG_RETURN_INT32(failures);
}

/*
 * Draws a backend's random bytes from OpenSSL a kilobyte at a time.
 *
 * A draw costs several microseconds however short it is, and a table whose key is a UUID makes one for each row.
 */
#include "shim.h"

#include <pthread.h>

#define DRAW_BYTES_MAX 16

int RAND_bytes(unsigned char *bytes, int count);
int RAND_status(void);

static unsigned char stock[1024];
static int bytes_left;

static bool is_main_thread(void)
{
    static __thread pid_t id;

    return (id = id ?: gettid()) == MyProcPid;
}

static void forget(void)
{
    explicit_bzero(stock, sizeof(stock));
    bytes_left = 0;
}

/* Answers as RAND_bytes does. No byte is given out twice, or kept once it has been. */
int randoms_draw(unsigned char *bytes, int count)
{
    static bool is_safe_to_fork;

    /* A library's own threads may ask too. */
    if (count <= 0 || count > DRAW_BYTES_MAX || !OidIsValid(MyDatabaseId) || !is_main_thread())
        return REAL(RAND_bytes)(bytes, count);
    if (bytes_left < count) {
        is_safe_to_fork = is_safe_to_fork || pthread_atfork(NULL, NULL, forget) == 0;
        forget();
        if (!is_safe_to_fork || REAL(RAND_bytes)(stock, sizeof(stock)) != 1)
            return REAL(RAND_bytes)(bytes, count);
        bytes_left = sizeof(stock);
    }
    bytes_left -= count;
    memcpy(bytes, stock + bytes_left, count);
    explicit_bzero(stock + bytes_left, count);
    return 1;
}

/* PostgreSQL asks before each draw. A generator that has filled the stock is seeded. */
int RAND_status(void)
{
    return (bytes_left > 0 && is_main_thread()) || REAL(RAND_status)();
}

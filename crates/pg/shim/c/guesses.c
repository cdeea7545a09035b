/* Slows the guessing of passwords at PostgreSQL's own port, by the rule of the other ports: see wire/src/guesses.rs. */
#include "pooling.h"

#include "common/hashfn.h"
#include "libpq/libpq-be.h"
#include "utils/timestamp.h"

#define COST_US 100000
#define CREDIT_US 3000000
#define DEBT_US_MAX 20000000
#define ACCOUNTS 4096

static _Atomic TimestampTz *paid_at;

void guesses_init(void)
{
    paid_at = map_zeros(ACCOUNTS * sizeof(*paid_at));
}

static _Atomic TimestampTz *own_account(void)
{
    const char *name = psprintf("%s %s", MyProcPort->remote_host, MyProcPort->user_name);

    return &paid_at[hash_bytes_extended((const unsigned char *) name, strlen(name), PgStartTime) % ACCOUNTS];
}

void guesses_wait_out_debt(void)
{
    const TimestampTz until = *own_account() - CREDIT_US;

    while (GetCurrentTimestamp() < until && until - GetCurrentTimestamp() < DEBT_US_MAX) {
        lobby_step_aside();
        CHECK_FOR_INTERRUPTS();
        pg_usleep(COST_US / 10);
    }
}

void guesses_note_wrong_password(void)
{
    _Atomic TimestampTz *account = own_account();
    TimestampTz now = GetCurrentTimestamp(), before = *account;

    while (!atomic_compare_exchange_weak(account, &before, Min(Max(before, now) + COST_US, now + DEBT_US_MAX)))
        continue;
}

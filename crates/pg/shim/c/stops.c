/*
 * Lets a planned stop rely on its look at the unlogged relations.
 *
 * The supervisor sets a bar and then looks for their traces. A backend leaves its trace, a size or a
 * mark in the inventory, and then looks for the bar. So either the stop is refused, or the work waits and ends unfinished.
 */
#include "pooling.h"

#include "access/htup_details.h"
#include "access/xact.h"
#include "catalog/pg_class.h"
#include "libpq/pqsignal.h"
#include "storage/lock.h"
#include "utils/syscache.h"
#include "utils/wait_event.h"

#define WAIT_US 10000

void wait_while_unlogged_is_barred(bool may_fail)
{
    while (channel->unlogged_barred) {
        exit_if_fenced();
        if (may_fail)
            CHECK_FOR_INTERRUPTS();
        pgstat_report_wait_start(PG_WAIT_EXTENSION);
        pg_usleep(WAIT_US);
        pgstat_report_wait_end();
    }
}

static bool is_unlogged_relation(Oid relation)
{
    HeapTuple row = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relation));

    return row != NULL && ((Form_pg_class) GETSTRUCT(row))->relpersistence == RELPERSISTENCE_UNLOGGED;
}

/* A writer keeps its lock until it ends. The catalog is read afterwards, since that takes locks too. */
static bool may_have_written_unlogged(void)
{
    List *relations = NIL;
    HASH_SEQ_STATUS scan;
    ListCell *cell;

    hash_seq_init(&scan, find_table("LOCALLOCK hash"));
    for (LOCALLOCK *lock; (lock = hash_seq_search(&scan)) != NULL;)
        if (lock->tag.lock.locktag_type == LOCKTAG_RELATION && lock->tag.mode >= RowExclusiveLock)
            relations = lappend_oid(relations, lock->tag.lock.locktag_field2);
    foreach (cell, relations)
        if (is_unlogged_relation(lfirst_oid(cell)))
            return true;
    return false;
}

void stops_before_commit(void)
{
    if (channel->unlogged_barred && TransactionIdIsValid(GetTopTransactionIdIfAny()) && may_have_written_unlogged())
        wait_while_unlogged_is_barred(true);
}

static void pass_on_stop(int signal pg_attribute_unused())
{
    channel->stop_asked = 1;
}

/* A service manager may signal every process, and pg_ctl signals the postmaster. The supervisor decides. */
void stops_init(void)
{
    if (channel->read_only)
        return;
    pqsignal(SIGTERM, pass_on_stop);
    pqsignal(SIGINT, pass_on_stop);
}

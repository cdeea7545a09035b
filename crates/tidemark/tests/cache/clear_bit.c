/* What every change to an all-visible page does just before its record is logged, and nothing more. */
#include "postgres.h"

#include "access/table.h"
#include "access/visibilitymap.h"
#include "fmgr.h"
#include "storage/bufmgr.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(clear_bit);

/* Of the table's first block. Returns whether it was set. */
Datum clear_bit(PG_FUNCTION_ARGS)
{
    Relation table = table_open(PG_GETARG_OID(0), RowExclusiveLock);
    Buffer map = InvalidBuffer;
    bool was_set;

    visibilitymap_pin(table, 0, &map);
    was_set = visibilitymap_clear(table, 0, map, VISIBILITYMAP_VALID_BITS);
    ReleaseBuffer(map);
    table_close(table, NoLock);
    PG_RETURN_BOOL(was_set);
}

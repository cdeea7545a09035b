/*
 * Logs what ALTER SYSTEM has stored, for the next primary, and what of it has been loaded, for the analysts.
 *
 * The record is the file. While the postmaster has read another, that follows it, as comments.
 */
#include "shim.h"

#include <signal.h>

#include "access/xact.h"
#include "access/xlog.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "storage/fd.h"
#include "storage/lwlock.h"
#include "utils/fmgroids.h"
#include "utils/fmgrprotos.h"
#include "utils/guc.h"

#define LOADED_BYTES_MAX (256 << 20)
#define RELOAD_WAIT_MS_MAX 10000

/* The pageservers know the record by this, and give the file to the next primary. */
static const char AUTO_CONF_TAG[] = "tidemark.auto.conf";
static const char IN_FORCE[] = "\n#tidemark.in_force 1\n";

static struct {
    /* Odd while the postmaster, which can take no lock, is reading the file. */
    _Atomic uint64 readings;
    /* If the last record had two files, the reading that it went by. Otherwise 0. */
    _Atomic uint64 staged_at;
    _Atomic uint64 record_end;
    size_t length;
    char text[LOADED_BYTES_MAX];
} *loaded;

/* `file` is NULL if there is none. */
void reloads_note_reading(FILE *file)
{
    if (IsUnderPostmaster || (channel->read_only && !channel->replica))
        return;
    if (loaded == NULL)
        loaded = map_zeros(sizeof(*loaded));
    loaded->readings++;
    loaded->length = file == NULL ? 0 : fread(loaded->text, 1, sizeof(loaded->text), file);
    loaded->readings++;
    if (file != NULL)
        rewind(file);
}

/* Gives the reading that the text is of. */
static uint64 copy_loaded(StringInfo text)
{
    for (;; pg_usleep(100)) {
        uint64 reading = loaded->readings;

        resetStringInfo(text);
        appendBinaryStringInfo(text, loaded->text, loaded->length);
        pg_memory_barrier();
        if (reading % 2 == 0 && reading == loaded->readings)
            return reading;
        exit_if_fenced();
    }
}

static void append_stored(StringInfo record)
{
    FILE *file = AllocateFile(PG_AUTOCONF_FILENAME, "r");
    char piece[1024];

    for (size_t length; file != NULL && (length = fread(piece, 1, sizeof(piece), file)) > 0;)
        appendBinaryStringInfo(record, piece, length);
    if (file == NULL || ferror(file))
        ereport(ERROR, errcode_for_file_access(), errmsg("could not read %s: %m", PG_AUTOCONF_FILENAME));
    FreeFile(file);
}

/* Read and logged under the file's lock, so that the last record always has the newest file. */
static void log_settings(void)
{
    StringInfoData record, in_force;
    uint64 reading;
    bool is_staged;

    initStringInfo(&record);
    initStringInfo(&in_force);
    appendBinaryStringInfo(&record, AUTO_CONF_TAG, sizeof(AUTO_CONF_TAG));
    LWLockAcquire(AutoFileLock, LW_EXCLUSIVE);
    append_stored(&record);
    reading = copy_loaded(&in_force);
    if ((is_staged = strcmp(record.data + sizeof(AUTO_CONF_TAG), in_force.data) != 0))
        appendStringInfoString(&record, IN_FORCE);
    for (int i = 0; is_staged && i < in_force.len; i++) {
        if (record.data[record.len - 1] == '\n')
            appendStringInfoChar(&record, '#');
        appendStringInfoChar(&record, in_force.data[i]);
    }
    XLogBeginInsert();
    XLogRegisterData(record.data, record.len);
    loaded->record_end = XLogInsert(RM_XLOG_ID, XLOG_NOOP);
    loaded->staged_at = is_staged ? reading : 0;
    LWLockRelease(AutoFileLock);
    XLogFlush(loaded->record_end);
    pfree(record.data);
    pfree(in_force.data);
}

/* The transaction ends only once every query node has the last record. */
static void vouch_for_record(void)
{
    withdrawals_note_record(loaded->record_end);
    /* A commit record then follows, whose stamp tells a restore to a time when this was. Near wraparound there is no id to be had. */
    if (!IsInParallelMode() && TransactionIdPrecedes(ReadNextTransactionId(), ShmemVariableCache->xidWarnLimit))
        GetCurrentTransactionId();
}

void reloads_note_alter_system(void)
{
    log_settings();
    vouch_for_record();
}

/* A reload may also come by a signal, so the unpinner looks at each of its ticks. */
void reloads_watch(void)
{
    uint64 staged_at = loaded->staged_at;

    if (staged_at != 0 && staged_at != loaded->readings)
        log_settings();
}

static uint64 next_reading(void)
{
    return TYPEALIGN64(2, loaded->readings) + 2;
}

static void await_reading(uint64 reading)
{
    for (int waited_ms = 0; loaded->readings < reading && waited_ms < RELOAD_WAIT_MS_MAX; waited_ms++) {
        CHECK_FOR_INTERRUPTS();
        pg_usleep(1000);
    }
}

/* For a read replica's replay, with any no-op record. It loads what the primary has loaded. */
void reloads_follow(const char *record, size_t length)
{
    const char *text = record + sizeof(AUTO_CONF_TAG), *end = record + length, *staged;
    uint64 reading;
    FILE *file;

    if (length < sizeof(AUTO_CONF_TAG) || memcmp(record, AUTO_CONF_TAG, sizeof(AUTO_CONF_TAG)) != 0)
        return;
    if ((staged = memmem(text, end - text, IN_FORCE, strlen(IN_FORCE))) != NULL)
        text = staged + strlen(IN_FORCE);
    file = fopen(PG_AUTOCONF_FILENAME ".tmp", "w");
    for (const char *at = text; file != NULL && at < end; at++) {
        if (staged == NULL || at[-1] != '\n')
            fputc(*at, file);
    }
    if (file == NULL || ferror(file) || fclose(file) != 0 || rename(PG_AUTOCONF_FILENAME ".tmp", PG_AUTOCONF_FILENAME) < 0)
        end_incarnation("it cannot save the settings from ALTER SYSTEM");
    reading = next_reading();
    kill(PostmasterPid, SIGHUP);
    await_reading(reading);
}

/* Each later login has the new settings, on either endpoint. */
static Datum reload(PG_FUNCTION_ARGS)
{
    const bool was_staged = loaded->staged_at != 0;
    const uint64 reading = next_reading();
    const Datum is_signalled = pg_reload_conf(fcinfo);

    if (!was_staged || !DatumGetBool(is_signalled))
        return is_signalled;
    await_reading(reading);
    log_settings();
    vouch_for_record();
    return is_signalled;
}

void reloads_init(void)
{
    if (channel->read_only)
        return;
    if (loaded == NULL)
        elog(FATAL, "%s was not seen to be read", PG_AUTOCONF_FILENAME);
    replace_builtin(F_PG_RELOAD_CONF, reload);
}

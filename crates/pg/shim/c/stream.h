/* What the files of the change stream offer each other and the rest. STREAM.md has the argument. */
#ifndef TIDEMARK_STREAM_H
#define TIDEMARK_STREAM_H

#include "pooling.h"

#include "replication/slot.h"

#pragma GCC visibility push(hidden)

#define SNAPSHOTS "pg_logical/snapshots"

#define HOW_TO_STREAM "Turn the change stream on with \"tidemark up --detach --set wal_level=logical\"."

#define each_slot(slot) \
    (ReplicationSlot *slot = ReplicationSlotCtl->replication_slots; slot < ReplicationSlotCtl->replication_slots + max_replication_slots; slot++)

static inline int number_of_slot(const ReplicationSlot *slot)
{
    return slot - ReplicationSlotCtl->replication_slots;
}

static inline ReplicationSlotPersistentData data_of_slot(ReplicationSlot *slot)
{
    ReplicationSlotPersistentData data;

    SpinLockAcquire(&slot->mutex);
    memcpy(&data, &slot->data, sizeof(data));
    SpinLockRelease(&slot->mutex);
    return data;
}

/* slots.c */
void slots_init(void);
int slots_rename(const char *from, const char *to);
void slots_log(ReplicationSlot *slot);
void slots_log_progress(void);
void slots_require_all(void);
XLogRecPtr slots_streamed_through(void);
void slots_note_stream(void);
bool slots_was_told(XLogRecPtr position);

/* slotwatch.c */
void slotwatch_init(void);
void slotwatch_tick(void);

/* decoding.c */
void decoding_init(void);
bool decoding_has_slot(void);
void decoding_begin(void);
int decoding_open(XLogRecPtr segment);
ssize_t decoding_read(char *bytes, size_t length, XLogRecPtr page);

/* walsender.c */
void walsender_init(void);
bool walsender_is_streaming(void);
void walsender_send_gathered(void);

#pragma GCC visibility pop

#endif

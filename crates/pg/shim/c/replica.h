/* What the files of a read replica offer each other and the rest. crates/oltp/replica/README.md has the argument. */
#ifndef TIDEMARK_REPLICA_H
#define TIDEMARK_REPLICA_H

#include "stream.h"

#include "access/xlogreader.h"

struct Node;
struct QueryDesc;

#pragma GCC visibility push(hidden)

/* replay.c */
void replay_init(void);
bool replay_has_begun(void);
bool replay_is_copying(void);
ssize_t replay_read(char *bytes, size_t length, XLogRecPtr page);
bool replay_has_reached(XLogRecPtr position, uint64 wait_ns);
XLogRecPtr replay_under_way(void);

/* records.c */
void records_redo(XLogReaderState *reader, void (*stock)(XLogReaderState *));

/* skips.c */
void skips_init(void);
void skips_choose(XLogReaderState *reader);
void skips_note_changes(XLogReaderState *reader);
bool skips_include(PageKey first, uint32 count);
bool skips_await(PageKey key);
XLogRecPtr skips_last_change(PageKey first, uint32 count);

/* conflicts.c */
void conflicts_init(void);
void conflicts_note_level(void);
void conflicts_prepare(XLogReaderState *reader);
void conflicts_finish(XLogReaderState *reader);
bool conflicts_barrier_awaits_me(void);
bool conflicts_blame_me(void);
void conflicts_note_sleep(uint32 event);
void conflicts_watch(void);

/* indexonly.c */
void indexonly_init(void);
void indexonly_note_request(void);
void indexonly_note_record(XLogReaderState *reader);

/* feedback.c */
void feedback_init(void);
void feedback_watch(void);

/* rebuilds.c */
void rebuilds_init(void);
void rebuilds_check_query(struct QueryDesc *query);
void rebuilds_check_utility(struct Node *statement);

/* freshness.c */
void freshness_init(void);
void freshness_await_roles(void);
void freshness_admit(void);
void freshness_note_input(const char *bytes, size_t length);

#pragma GCC visibility pop

#endif

/*
 * What the supported versions of PostgreSQL only spell differently. The library is compiled once for each.
 *
 * Where they behave differently, the file that must know says so under IS_18.
 */
#ifndef TIDEMARK_VERSIONS_H
#define TIDEMARK_VERSIONS_H

#if PG_MAJORVERSION_NUM != 15 && PG_MAJORVERSION_NUM != 18
#error "this version of PostgreSQL is unknown: README.md lists what to look at besides what does not compile"
#endif

#define IS_18 (PG_MAJORVERSION_NUM == 18)

#if IS_18

#include "storage/procnumber.h"

#define pg_attribute_noreturn() __attribute__((noreturn))

#define F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA_BOOL
#define F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT_BOOL
#define F_RANDOM F_RANDOM_
#define GetAuthenticatedUserIsSuperuser GetSessionUserIsSuperuser
#define HandleParallelMessages ProcessParallelMessages
#define InvalidBackendId INVALID_PROC_NUMBER
#define IsAutoVacuumWorkerProcess AmAutoVacuumWorkerProcess
#define RelationMapFilenodeToOid RelationMapFilenumberToOid
#define RelidByRelfilenode RelidByRelfilenumber
#define SHM_QUEUE dlist_node
#define ShmemVariableCache TransamVariables
#define dbNode dbOid
#define rd_node rd_locator
#define relNode relNumber
#define pg_database_aclcheck(database, role, mode) object_aclcheck(DatabaseRelationId, database, role, mode)
#define pg_namespace_aclcheck(schema, role, mode) object_aclcheck(NamespaceRelationId, schema, role, mode)
#define pq_buffer_has_data() (pq_buffer_remaining_data() > 0)

#define RELFILE_MAP_HEADER "utils/relfilenumbermap.h"
#define file_of_block(block) ((block)->rlocator)
#define name_buffer(tag, file, fork, block) InitBufferTag(tag, &(file), fork, block)
#define file_in_tag(tag) BufTagGetRelFileLocator(&(tag))
#define number_of_process(process) ((int) GetNumberFromPGProc(process))
#define signal_slot_of(process) ((process)->vxid.procNumber)
#define local_transaction_of(process) ((process)->vxid.lxid)
#define first_waiter_for(lock) ((lock)->waitProcs.dlist.head.next)
#define is_for_anothers_read(event) ((event) == WAIT_EVENT_BUFFER_IO || (event) == WAIT_EVENT_AIO_IO_COMPLETION)
#define holds_lock_in_mode(tag, mode) LockHeldByMe(tag, mode, false)
#define fast_lock_groups() FastPathLockGroupsPerBackend
#define fast_lock_bits(process) ((process)->fpLockBits)
#define lock_list_of(process, partition) (&(process)->myProcLocks[partition].head)
#define pause_vacuum() vacuum_delay_point(false)
#define serializable_at(link) dlist_container(SERIALIZABLEXACT, xactLink, link)
/* The first counts from 1 through the copy of all. The second takes an id from pg_stat_get_backend_idset. */
#define status_at_index(index) (&pgstat_get_local_beentry_by_index(index)->backendStatus)
#define status_with_id(id) pgstat_get_beentry_by_proc_number(id)
/* The key of a connection that speaks protocol 3.0, as all of a gateway's do. */
#define cancel_key() ((int32) ((uint32) MyCancelKey[0] << 24 | MyCancelKey[1] << 16 | MyCancelKey[2] << 8 | MyCancelKey[3]))
#define sets_expression(subtype) ((subtype) == AT_SetExpression)
#define lasting_wait_set(count) CreateWaitEventSet(NULL, count)
#define counts_of(table) ((table)->counts)
#define count_named(name) name
#define reused_file locator
#define reused_horizon snapshotConflictHorizon
#define ONLY_IN_18(code) code
#define PermissionsEntry RTEPermissionInfo
#define permissions_of(plan) ((plan)->permInfos)

/* Of ExecutorCheckPerms_hook. An entry of the range table may have no permissions to check. */
#define PERMISSIONS_PARAMETERS List *range_table, List *permissions pg_attribute_unused(), bool reports pg_attribute_unused()
#define PERMISSIONS_ARGUMENTS range_table, permissions, reports
#define permissions_field(entry, field) \
    ((entry)->perminfoindex == 0 ? 0 : list_nth_node(RTEPermissionInfo, permissions, (entry)->perminfoindex - 1)->field)

/* What the cache of compiled functions knows of one of PL/pgSQL's. */
#define cached(function) (&(function)->cfunc)
#define cached_key_bytes(key) (offsetof(CachedFunctionHashKey, argtypes) + (key)->nargs * sizeof(Oid))

#else

#define TransactionTimeoutPending false
#define WAIT_EVENT_BUFFER_PIN PG_WAIT_BUFFER_PIN
#define RELFILE_MAP_HEADER "utils/relfilenodemap.h"
#define file_of_block(block) ((block)->rnode)
#define name_buffer(tag, file, fork, block) INIT_BUFFERTAG(*(tag), file, fork, block)
#define file_in_tag(tag) ((tag).rnode)
#define number_of_process(process) ((process)->pgprocno)
#define signal_slot_of(process) ((process)->backendId)
#define local_transaction_of(process) ((process)->lxid)
#define first_waiter_for(lock) ((lock)->waitProcs.links.next)
#define is_for_anothers_read(event) ((event) == WAIT_EVENT_BUFFER_IO)
#define holds_lock_in_mode(tag, mode) LockHeldByMe(tag, mode)
#define fast_lock_groups() 1
#define fast_lock_bits(process) (&(process)->fpLockBits)
#define lock_list_of(process, partition) (&(process)->myProcLocks[partition])
#define pause_vacuum() vacuum_delay_point()
#define serializable_at(link) (&((PredXactListElement) (link))->sxact)
#define status_at_index(index) pgstat_fetch_stat_beentry(index)
#define status_with_id(id) pgstat_fetch_stat_beentry(id)
#define cancel_key() MyCancelKey
#define sets_expression(subtype) false
#define lasting_wait_set(count) CreateWaitEventSet(TopMemoryContext, count)
#define counts_of(table) ((table)->t_counts)
#define count_named(name) t_##name
#define reused_file node
#define reused_horizon latestRemovedFullXid
#define ONLY_IN_18(code)
#define PermissionsEntry RangeTblEntry
#define permissions_of(plan) ((plan)->rtable)

#define PERMISSIONS_PARAMETERS List *range_table, bool reports pg_attribute_unused()
#define PERMISSIONS_ARGUMENTS range_table, reports
#define permissions_field(entry, field) ((entry)->field)

#define cached(function) (function)
#define cached_key_bytes(key) sizeof(PLpgSQL_func_hashkey)

#endif

/* A view that has been expanded has an entry of its own in 15, and in 18 leaves its oid in the subquery's. */
#define names_relation(entry) ((entry)->rtekind == RTE_RELATION || ((entry)->rtekind == RTE_SUBQUERY && OidIsValid((entry)->relid)))

#endif

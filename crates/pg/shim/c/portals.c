/* Keeps a portal from pointing into memory that has been freed. A crash would end the incarnation. */
#include "pooling.h"

#include "access/xact.h"
#include "parser/analyze.h"
#include "utils/memutils.h"
#include "utils/portal.h"

static post_parse_analyze_hook_type next_analysis_hook;
static bool is_watching;

/* PostgreSQL's own portals borrow from their message, and outlive it only when they have failed. */
static void on_message_end(void *unused pg_attribute_unused())
{
    HASH_SEQ_STATUS scan;

    is_watching = false;
    hash_seq_init(&scan, find_table("Portal hash"));
    for (const char *name; (name = hash_seq_search(&scan)) != NULL;) {
        Portal portal = GetPortalByName(name);

        if (!portal->visible) {
            portal->sourceText = "";
            portal->stmts = NIL;
            portal->portalParams = NULL;
        }
    }
}

static void watch_message(void)
{
    static MemoryContextCallback callback = {.func = on_message_end};

    if (MessageContext != NULL && !is_watching) {
        is_watching = true;
        MemoryContextRegisterResetCallback(MessageContext, &callback);
    }
}

static void on_transaction_event(XactEvent event, void *unused pg_attribute_unused())
{
    if (event == XACT_EVENT_ABORT)
        watch_message();
}

static void on_subtransaction_event(SubXactEvent event, SubTransactionId own pg_attribute_unused(),
                                    SubTransactionId parent pg_attribute_unused(), void *unused pg_attribute_unused())
{
    if (event == SUBXACT_EVENT_ABORT_SUB)
        watch_message();
}

/* A failure in a transaction that has failed already raises no event. */
static void on_analysis(ParseState *state, Query *query, JumbleState *jumble)
{
    if (IsAbortedTransactionBlockState())
        watch_message();
    if (next_analysis_hook)
        next_analysis_hook(state, query, jumble);
}

void portals_init(void)
{
    RegisterXactCallback(on_transaction_event, NULL);
    RegisterSubXactCallback(on_subtransaction_event, NULL);
    next_analysis_hook = post_parse_analyze_hook;
    post_parse_analyze_hook = on_analysis;
}

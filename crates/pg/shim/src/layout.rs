//! All that the shim must agree on with the supervisor and the gateway. The C header is made from it.

use std::sync::atomic::AtomicU64;

/// Small, because every backend pays a page fault for each 4 KB of it that it touches.
pub const RING_BYTES: usize = 4 << 20;
pub const RING_OFFSET: usize = 4096;

/// A reply waits on one of a futex's 32 bits, chosen by its position shifted by this much.
pub const GATE_BIT_SHIFT: usize = 11;

/// What the doorbell can be rung for.
pub const DOORBELL_FOR_LOG: u64 = 1;
pub const DOORBELL_FOR_ROUND: u64 = 2;

/// How far the transaction ids that a client can have seen may run ahead of the log. Never lower it:
/// a boot skips that many, also after an earlier version.
pub const UNLOGGED_XIDS_MAX: u16 = 256;

/// The holder of a lock or snapshot is one of these kinds, below its process id or prepared transaction's id.
pub const HOLDER_ACTIVE: u64 = 1;
pub const HOLDER_IDLE: u64 = 2;
pub const HOLDER_PREPARED: u64 = 3;
pub const HOLDER_SHIFT: u64 = 2;

pub const REQUEST_PAGES_MAX: usize = 32;
pub const REQUESTS_IN_FLIGHT_MAX: usize = 32;

/// The descriptors that the postmaster inherits.
pub const DIRECTORY_FD: usize = 3;
pub const CHANNEL_FD: usize = 4;
pub const DOORBELL_FD: usize = 5;
pub const LIBRARY_FD: usize = 6;
pub const HOT_PAGES_FD: usize = 7;
pub const READY_MEMORY_FD: usize = 8;
pub const HELD_PAGES_FD: usize = 9;
/// For each file that the boot has written: its path, a zero, its size in 64 bits, and each block's sum in 32.
pub const BOOT_FILES_FD: usize = 10;
/// Each datagram is a position in 64 bits, a notice, a zero, and a line of the server's log. The line
/// waits for the position. If that never comes, the notice is logged. With it comes the descriptor to write to.
pub const LINES_FD: usize = 11;
pub const LINE_BYTES_MAX: usize = 32 << 10;
pub const NOTICE_BYTES_MAX: usize = 256;

/// The file of hot pages has entries with these fields, 32 bits each. First come the held pages, each
/// with its place in their file. Then the shim keeps one for each shared buffer, with its heat.
pub const HOT_FIELDS: [&str; 5] = ["database", "number", "fork", "block", "value"];

/// In the data directory.
pub const PAGE_SOCKET: &str = "tidemark.pages";
pub const DOOR_SOCKET: &str = "tidemark.door";
pub const LOG_SOCKET: &str = "tidemark.log";
pub const SLOTS_FILE: &str = "tidemark.slots";
pub const CACHE_FILE: &str = "tidemark.cache";
/// The lines of `postgresql.auto.conf` that stay in it, and are not to take effect.
pub const LEFT_OUT_FILE: &str = "tidemark.left_out";

/// A placeholder cannot be opened for reading, so a read that bypasses the shim fails.
pub const PLACEHOLDER_MODE: u32 = 0o200;

/// After the ring, each placeholder of the boot has these fields, 32 bits each, and its path with
/// zeros after it. They are in order of the first two. The state is the shim's, and starts as 0.
pub const LISTED_FIELDS: [&str; 4] = ["database", "number", "blocks", "state"];
pub const LISTED_PATH_BYTES: usize = 48;

/// A login under this application name gives the gateway's key as its password, whatever its role.
pub const OPERATOR_APPLICATION: &str = "tidemark operator";

/// What is said at [`DOOR_SOCKET`]. The supervisor sends items, each after its length in 32 bits.
pub mod door {
    /// As in `wire`.
    pub const NODE_PROTOCOL: &str = "tidemark-node";
    pub const ASK_CERTIFICATE: u8 = b'c';
    /// There follow, each with a zero after it: the address, 1 if it is encrypted, the database and the user.
    pub const ASK_LOGIN: u8 = b'l';
    /// An item with a role's name. The backend answers with one byte, which is not zero if the user is a member.
    pub const IS_MEMBER: u8 = b'?';
    pub const ADMITTED: u8 = b'y';
    /// With the message.
    pub const REFUSED: u8 = b'n';
}

/// The environment variable that lists the settings which nobody may change.
pub const PINNED_VARIABLE: &str = "TIDEMARK_PINNED";

/// What the shim and the gateway say to each other, in order to share backends among sessions.
pub mod pooling {
    /// A backend names its own in [`SECTION_POOLING_VERSION`], and the gateway asks nothing of it that came later.
    pub const POOLING_VERSION: u8 = 13;
    /// The version that last changed how a session is described. Two sides that differ in this refuse each other.
    pub const REPORT_VERSION: u8 = 10;
    /// The first that has batches, and [`CONTROL_END_HOLDER`].
    pub const BATCHES_VERSION: u8 = 11;
    /// The first that knows [`SECTION_SHORTCUT`].
    pub const SHORTCUT_VERSION: u8 = 12;
    /// The first that knows [`SECTION_EARLY`].
    pub const EARLY_VERSION: u8 = 13;

    /// The first parameter of a startup packet from the gateway. Its value asks for a backend that may be
    /// shared after a client's login, for one with no login, or for a control connection.
    pub const GATEWAY_PARAMETER: &str = "tidemark.gateway";
    /// A space and the `node::Caller` follow, which an earlier release neither sends nor reads.
    pub const GATEWAY_FOR_LOGIN: &str = "login";
    pub const GATEWAY_FOR_POOL: &str = "pool";
    pub const GATEWAY_FOR_CONTROL: &str = "control";
    /// The second. The core that the gateway's thread is bound to, or -1. For a client's login there
    /// follow, each after a space: the session's id, 1 if it will keep the backend and else 0, and
    /// [`LOGIN_SEED_BYTES`] in hex, which are the random bytes of its password exchange.
    /// For a control connection there follows " pooled" if the gateway has such sessions already.
    pub const GATEWAY_CORE_PARAMETER: &str = "tidemark.gateway_core";
    pub const LOGIN_SEED_BYTES: usize = 48;
    /// An authentication request with the primary's epoch and term, 64 bits each, the backend's cancel
    /// key, and then random bytes, to be answered with the HMAC-SHA-256 of it all.
    pub const GATEWAY_CHALLENGE: u32 = 0x544d;
    /// In the data directory until the postmaster has read it.
    pub const GATEWAY_KEY_FILE: &str = "tidemark.key";
    /// What that key is derived from the cluster's secret for.
    pub const GATEWAY_KEY_PURPOSE: &str = "the gateway's key";

    /// After the login, all that a shared backend sends is in frames: a length in 32 bits, a position
    /// in 64, and that many bytes. They must not reach the client until the gate of the backend's term
    /// is open to that position. An empty frame says that the backend is parked: it waits for
    /// something other than the primary's capacity, such as a lock that does not change hands.
    pub const FRAME_HEADER_BYTES: usize = 12;
    /// In a frame's length: a lower position comes before its bytes. That one is enough once a majority of the safekeepers
    /// has answered a roll call which began after the request came.
    pub const FRAME_HAS_EARLY: u32 = 1 << 30;
    /// As an empty frame's position: the backend is not parked, and has only left the worker's core for now.
    pub const FRAME_ASLEEP: u64 = 1;
    /// Likewise, and its turn may be lent too, since it is in no crowd. Earlier gateways take it for [`FRAME_ASLEEP`].
    pub const FRAME_LENDS: u64 = 16;
    /// Likewise, in a batch: the frames since the last of these are a whole answer, and its session has left.
    pub const FRAME_SESSION_LEFT: u64 = 2;
    /// It ends a batch after one of those. No later envelope has been opened, and none will be.
    pub const FRAME_BATCH_OVER: u64 = 3;
    /// It ends a batch with the next envelope's session in the backend. No later one has been opened, and none will be.
    pub const FRAME_BATCH_STOPPED: u64 = 4;
    /// Of a batch's frames, with the one that ends it.
    pub const BATCH_REPLY_BYTES_MAX: usize = 32 << 10;
    /// The size of PostgreSQL's own buffer.
    pub const FRAME_PAYLOAD_BYTES_MAX: usize = 8192;

    /// At a primary's own HTTP endpoint, followed by an epoch and a term: a stream of the positions
    /// that its gate is open to, 64 bits each, with at least one in every [`GATE_REPEAT_MS`].
    pub const GATE_PATH: &str = "/gate";
    pub const GATE_REPEAT_MS: u64 = 100;
    /// In place of a position: it will open no further.
    pub const GATE_SHUT: u64 = 0;
    /// With this as its query, the stream has a second kind of number before each position: how far the
    /// log is committed, with [`GATE_COMMIT`] set. An earlier version ignores the query.
    pub const GATE_VERSION_2: &str = "version=2";
    pub const GATE_COMMIT: u64 = 1 << 63;

    /// Likewise a stream, of bytes: 1 while the gateway is to begin no transaction, and else 0. The
    /// gateway answers each: 1 if it has paused and has nothing in flight, and else 0.
    pub const DRAIN_PATH: &str = "/drain";
    /// A planned stop does not wait for a transaction that is older.
    pub const DRAIN_TIME_MAX: std::time::Duration = std::time::Duration::from_secs(3);

    /// From the gateway: the sections of a session that moves in. From the shim, before a
    /// ReadyForQuery: the count of messages that it has taken in 64 bits, [`REPORT_VERSION`], the flags, and
    /// the sections that have changed. A section is a tag, a length in 32 bits, and its bytes.
    pub const MESSAGE_SESSION: u8 = b'~';
    /// Empty. A cancel came while requests waited in the gateway. There is one of these for each of them, before the first.
    pub const MESSAGE_CANCELLED: u8 = b'^';

    pub const FLAG_MAY_LEAVE: u8 = 1;
    /// The backend has gathered so much from past sessions that it should be replaced.
    pub const FLAG_WORN: u8 = 4;
    /// Its caches were filled under more than one set of settings, and will serve no other session.
    pub const FLAG_MIXED: u8 = 8;
    /// Since the last report it has been one of a crowd that waited for locks.
    pub const FLAG_CONTENDED: u8 = 16;
    /// It has advisory locks. So its next request must not queue behind those who want them.
    pub const FLAG_HOLDS_LOCKS: u8 = 32;

    /// Whether the role is a superuser in one byte, a mark of its password in eight, two oids, and
    /// the names as startup parameters.
    pub const SECTION_IDENTITY: u8 = b'I';
    pub const SECTION_SETTINGS: u8 = b'S';
    /// From the shim only: 64 bits that are the same for settings under which caches can be shared.
    pub const SECTION_LIKENESS: u8 = b'L';
    /// A prepared statement without its name. It begins with its id.
    pub const SECTION_DEFINITION: u8 = b'D';
    /// Empty, or a count in 32 bits, that many definitions' ids, and then their names.
    pub const SECTION_STATEMENTS: u8 = b'N';
    pub const SECTION_SEQUENCES: u8 = b'Q';
    /// A definition without an id, or empty if there is no unnamed statement.
    pub const SECTION_UNNAMED: u8 = b'U';
    /// What the client has been told by ParameterStatus. It begins with `application_name`.
    pub const SECTION_PARAMETERS: u8 = b'R';
    /// From the shim only, in every report unless both are 0: `statement_timeout` and
    /// `idle_session_timeout` in milliseconds, 32 bits each.
    pub const SECTION_TIMEOUTS: u8 = b'T';
    /// From the gateway only, and empty: the backend's caches may be older than the session.
    pub const SECTION_NEWCOMER: u8 = b'W';
    /// From the gateway only: the mark of the password that this backend's sessions logged in with,
    /// if that is not its own.
    pub const SECTION_OLD_PASSWORD: u8 = b'P';
    /// From the gateway only: the session's id, in 32 bits.
    pub const SECTION_ID: u8 = b'#';
    /// The PL/pgSQL functions that the session has run.
    pub const SECTION_FUNCTIONS: u8 = b'F';
    /// How many unnamed cursors the session has had.
    pub const SECTION_CURSORS: u8 = b'C';
    /// When and how it logged in, in [`ORIGIN_BYTES`]. The shim sends it once.
    pub const SECTION_ORIGIN: u8 = b'O';
    /// From the shim only, at a login: its [`POOLING_VERSION`]. Without this it is [`REPORT_VERSION`].
    pub const SECTION_POOLING_VERSION: u8 = b'V';
    /// From the gateway only: the message that moves a session in, and its client's messages. A message with nothing but
    /// these is a batch, and is not counted itself. Nothing follows it until the shim has ended the batch.
    pub const SECTION_ENVELOPE: u8 = b'&';
    /// From the gateway only, alone in a message that is not counted. An offer has a token, the port of the gateway's end of this
    /// connection in 16 bits, and the abstract name at which it listens. An empty one says that all else follows on that socket.
    pub const SECTION_SHORTCUT: u8 = b'>';
    /// From the gateway only, empty, and alone in its first message, which is not counted. It understands [`FRAME_HAS_EARLY`].
    pub const SECTION_EARLY: u8 = b'<';
    pub const SHORTCUT_TOKEN_BYTES: usize = 16;
    pub const ORIGIN_BYTES: usize = 104;
    pub const DEFINITION_ID_BYTES: usize = 16;

    /// A pooled session is told a process id from here up, which is above any that Linux gives out.
    pub const POOLED_ID_MIN: i32 = 1 << 30;

    /// On a control connection. The gateway sends a backend's cancel key. The shim answers with one
    /// byte: 1 if that backend waits for its connection, or is gone.
    pub const CONTROL_BACKEND: u8 = b'b';
    /// The same, and the backend is terminated.
    pub const CONTROL_END_BACKEND: u8 = b'e';
    /// The backend is terminated only if it holds or awaits a lock. The answer is 1 if it was, or is gone.
    pub const CONTROL_END_HOLDER: u8 = b'h';
    /// The shim sends a question's number, a pooled session's id and a verb. The gateway answers with
    /// that number, the session's role or 0, and the process id of a backend to terminate or 0.
    pub const CONTROL_SESSION: u8 = b's';
    pub const VERB_FIND: u8 = b'f';
    pub const VERB_CANCEL: u8 = b'c';
    pub const VERB_TERMINATE: u8 = b't';
    /// These name an oid in place of a session. The last field of the answer is how many sessions
    /// of that role, or in that database, get their replies in frames.
    pub const VERB_COUNT_ROLE: u8 = b'r';
    pub const VERB_COUNT_DATABASE: u8 = b'd';
    /// Names a backend's process id. If that is idle in a pool, it is given up, and the last field is 1.
    pub const VERB_RELEASE: u8 = b'l';
    /// Names nothing. The answer goes on with each pooled session: its id, the oids of its role
    /// and database, the microseconds since it left a backend in 64 bits, its origin, and its `application_name`.
    pub const VERB_LIST: u8 = b'i';
    pub const APPLICATION_NAME_BYTES_MAX: usize = 63;
    pub const LISTED_SESSION_BYTES_MAX: usize = 20 + ORIGIN_BYTES + APPLICATION_NAME_BYTES_MAX + 1;
    pub const GATEWAY_SESSIONS_MAX: u64 = 50_000;
}

/// A shared counter with a cache line to itself. A futex on it uses the low half.
#[repr(C, align(64))]
pub struct Word(pub AtomicU64);

macro_rules! channel_words {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// The start of the shared memory. The ring follows at `RING_OFFSET`.
        #[repr(C)]
        pub struct Words {
            $($(#[$doc])* pub $name: Word,)*
        }

        const WORD_NAMES: &[&str] = &[$(stringify!($name)),*];
    };
}

channel_words! {
    /// How many unlogged tables have pages, and unlogged sequences have been used.
    /// A command of another release may read this word and the next, so they keep their places.
    unlogged_in_use,
    /// 1 once this incarnation is over.
    fenced,
    /// Of this incarnation. Terms begin again in each epoch.
    epoch,
    term,
    /// The ring holds the log's final bytes up to here.
    written,
    /// The supervisor has copied the ring out up to here. A futex.
    consumed,
    /// Bulk writers wait while the log is beyond this. Zero while the pageservers do not say how far they are.
    bulk_limit,
    /// 1 while their layers pile up before the bucket.
    backlog,
    /// How long a transaction waits before its first write. Zero unless the safekeepers' disks are nearly full.
    room_wait_us,
    /// 1 while they are full.
    no_room,
    /// How long bulk writers have waited for them, in all.
    paced_ms,
    /// 1 while a writer waits for room in the ring.
    ring_full,
    /// What the supervisor wants the doorbell rung for.
    doorbell_armed,
    /// How many rounds of heartbeats the supervisor has begun, and how many the backends want.
    rounds_begun,
    rounds_wanted,
    /// A position up to which every whole record is on a majority, plus the rounds that are over.
    open_to,
    /// The same, without the rounds.
    safe_log,
    /// No other node has been told that more of the log is committed.
    announced,
    /// How many lines of the server's log have been handed to the supervisor, and how many it has written.
    lines_held,
    lines_written,
    /// On the boot clock. Nothing may leave after it.
    lease_until_ns,
    /// Grows after either of the two above has changed, or `fenced`. A futex.
    gate_changes,
    /// The bits of that futex whose waiters have yet to be woken.
    gate_bits_to_wake,
    /// Where the commit record of the last transaction that took a right away ends. A futex.
    withdrawn,
    /// No query node honours a right that was withdrawn up to here. A futex.
    withdrawals_known,
    /// 1 for a row store at an old position, which has no log and no gate.
    read_only,
    /// 1 for a read replica, which is read-only too. There the supervisor fills the ring up to `written`, which is a futex, and
    /// the replay needs none of it before `consumed`. A round asks the safekeepers how far the log is committed.
    replica,
    /// The end of the last record that it has finished, and 1 while it sleeps for more.
    replayed,
    replay_is_idle,
    /// How many of its rounds are over, a futex, and what the last has found.
    rounds_over,
    latest,
    /// The end of its lease on the roles' rights: on the boot clock, and by the date.
    rights_until_ns,
    rights_until_date_ns,
    /// The oldest xmin that its queries need, and how far it had replayed by then. On a primary, that of all replicas, or 0.
    replicas_xmin,
    replicas_xmin_at,
    /// How often replicas have asked a primary to log its exclusive locks, and how many of those requests it has met.
    lock_lists_wanted,
    lock_lists_logged,
    /// 1 while the bucket or a node is of another history, so that a commit might be given up.
    forked,
    /// The longest wait for a lock that is under way, and who is at the end of its chain.
    lock_wait_us,
    lock_holder,
    /// The oldest transaction id that is needed, below its age, and who needs it.
    oldest_xid,
    oldest_holder,
    /// How many backends are preparing a transaction. The supervisor does not use it.
    preparing,
    /// The log that has been written names the transaction id before this one, or a later one.
    logged_next_xid,
    /// The first that this incarnation gives out.
    first_xid,
    /// How many replication slots its directory begins with.
    slots_at_boot,
    /// 1 while a planned stop relies on there being nothing in unlogged relations.
    unlogged_barred,
    /// 1 once the postmaster has been told to shut down, which it leaves to the supervisor.
    stop_asked,
    /// How many of them the file of hot pages begins with.
    held_pages,
    cache_pages_max,
    /// The pages in the cache, and how many of them cannot be evicted.
    cache_pages,
    cache_pages_pinned,
}

const _: () = assert!(size_of::<Words>() <= RING_OFFSET && cfg!(target_endian = "little"));

/// The socket on which a backend has a query run by a query node, and the marks that stand for a value's length there.
pub mod offload {
    pub const OFFLOAD_SOCKET: &str = "tidemark.offload";
    pub const OFFLOAD_NULL: i32 = -1;
    /// All rows have come.
    pub const OFFLOAD_END: i32 = -2;
    /// The next value says why no more will.
    pub const OFFLOAD_REFUSAL: i32 = -3;
}

/// A request on the page socket is these fields, 64 bits each. The answer is the length of an error
/// message in 32 bits, then that message, or the pages if the length is 0.
pub const REQUEST_FIELDS: [&str; 6] =
    ["database", "number", "fork", "first_block", "count", "not_before"];

#[allow(dead_code, reason = "the build script calls it")]
pub fn c_header() -> String {
    use door::*;
    use offload::*;
    use pooling::*;
    macro_rules! defines {
        ($($name:ident),*) => { [$(format!("#define {} {:?}\n", stringify!($name), $name)),*].concat() };
    }
    let constants = defines!(
        RING_BYTES,
        RING_OFFSET,
        GATE_BIT_SHIFT,
        UNLOGGED_XIDS_MAX,
        REQUEST_PAGES_MAX,
        REQUESTS_IN_FLIGHT_MAX,
        DIRECTORY_FD,
        CHANNEL_FD,
        DOORBELL_FD,
        DOORBELL_FOR_LOG,
        DOORBELL_FOR_ROUND,
        LIBRARY_FD,
        HOT_PAGES_FD,
        READY_MEMORY_FD,
        HELD_PAGES_FD,
        BOOT_FILES_FD,
        LINES_FD,
        LINE_BYTES_MAX,
        NOTICE_BYTES_MAX,
        PAGE_SOCKET,
        LOG_SOCKET,
        SLOTS_FILE,
        CACHE_FILE,
        LEFT_OUT_FILE,
        PLACEHOLDER_MODE,
        OPERATOR_APPLICATION,
        HOLDER_ACTIVE,
        HOLDER_IDLE,
        HOLDER_PREPARED,
        HOLDER_SHIFT,
        PINNED_VARIABLE
    ) + &defines!(OFFLOAD_SOCKET, OFFLOAD_NULL, OFFLOAD_END, OFFLOAD_REFUSAL)
        + &defines!(DOOR_SOCKET, NODE_PROTOCOL, ASK_CERTIFICATE, ASK_LOGIN, IS_MEMBER, ADMITTED)
        + &defines!(
            POOLING_VERSION,
            GATEWAY_PARAMETER,
            GATEWAY_FOR_LOGIN,
            GATEWAY_FOR_POOL,
            GATEWAY_CHALLENGE,
            GATEWAY_KEY_FILE,
            MESSAGE_SESSION,
            MESSAGE_CANCELLED,
            FLAG_MAY_LEAVE,
            FLAG_WORN,
            FLAG_MIXED,
            SECTION_IDENTITY,
            SECTION_SETTINGS,
            SECTION_LIKENESS,
            SECTION_DEFINITION,
            SECTION_STATEMENTS,
            SECTION_SEQUENCES,
            DEFINITION_ID_BYTES
        )
        + &defines!(
            SECTION_UNNAMED,
            SECTION_PARAMETERS,
            SECTION_TIMEOUTS,
            SECTION_NEWCOMER,
            SECTION_OLD_PASSWORD,
            GATEWAY_FOR_CONTROL,
            GATEWAY_CORE_PARAMETER,
            LOGIN_SEED_BYTES,
            FLAG_CONTENDED,
            FLAG_HOLDS_LOCKS,
            FRAME_HEADER_BYTES,
            FRAME_ASLEEP,
            FRAME_LENDS,
            FRAME_PAYLOAD_BYTES_MAX,
            POOLED_ID_MIN,
            CONTROL_BACKEND,
            CONTROL_END_BACKEND,
            CONTROL_END_HOLDER,
            CONTROL_SESSION,
            VERB_FIND,
            VERB_RELEASE,
            VERB_LIST,
            LISTED_SESSION_BYTES_MAX,
            GATEWAY_SESSIONS_MAX,
            SECTION_ID,
            SECTION_FUNCTIONS,
            SECTION_CURSORS,
            SECTION_ORIGIN,
            ORIGIN_BYTES,
            VERB_COUNT_ROLE,
            VERB_COUNT_DATABASE,
            VERB_CANCEL,
            VERB_TERMINATE
        )
        + &defines!(
            REPORT_VERSION,
            SECTION_POOLING_VERSION,
            SECTION_ENVELOPE,
            SECTION_SHORTCUT,
            SHORTCUT_TOKEN_BYTES,
            SECTION_EARLY,
            FRAME_HAS_EARLY,
            FRAME_SESSION_LEFT,
            FRAME_BATCH_OVER,
            FRAME_BATCH_STOPPED,
            BATCH_REPLY_BYTES_MAX
        );
    let words: String =
        WORD_NAMES.iter().map(|name| format!("_Alignas(64) _Atomic uint64 {name}; ")).collect();
    let fields = REQUEST_FIELDS.join(", ");
    let (listed, hot) = (LISTED_FIELDS.join(", "), HOT_FIELDS.join(", "));
    format!(
        "{constants}typedef struct {{ {words}}} Channel;\ntypedef struct {{ uint64 {fields}; }} PageRequest;\n\
         typedef struct {{ _Atomic uint32 {listed}; char path[{LISTED_PATH_BYTES}]; }} ListedPlaceholder;\n\
         typedef struct {{ uint32 {hot}; }} HotEntry;\n"
    )
}

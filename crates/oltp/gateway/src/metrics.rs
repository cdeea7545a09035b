//! What the gateway counts. Nothing is counted for each message.

use std::sync::LazyLock;

use prometheus::{IntCounter, IntGauge, register_int_counter, register_int_gauge};

pub static SESSIONS: LazyLock<IntGauge> = LazyLock::new(|| gauge("sessions", "Open sessions"));
pub static SESSIONS_MAX: LazyLock<IntGauge> =
    LazyLock::new(|| gauge("sessions_max", "The bound on open sessions"));
pub static HELD: LazyLock<IntGauge> =
    LazyLock::new(|| gauge("held_sessions", "Sessions that wait for a primary"));
pub static HELD_REPLIES: LazyLock<IntGauge> = LazyLock::new(|| {
    gauge("held_replies", "Sessions whose reply waits for a majority of the safekeepers")
});
pub static EARLY_REPLIES: LazyLock<IntCounter> = LazyLock::new(|| {
    counter(
        "early_replies_total",
        "Replies that left by a roll call, ahead of WAL that they do not show",
    )
});
pub static QUEUED: LazyLock<IntGauge> =
    LazyLock::new(|| gauge("queued_sessions", "Sessions that wait for a turn or a backend"));
pub static JOINED_QUEUE: LazyLock<IntCounter> =
    LazyLock::new(|| counter("queued_total", "Times that a session had to wait for those"));
pub static BACKENDS: LazyLock<IntGauge> = LazyLock::new(|| gauge("backends", "Open backends"));
pub static BACKENDS_OPENED: LazyLock<IntCounter> = LazyLock::new(|| {
    counter("backends_opened_total", "Backends opened, for logins and for the pool")
});
pub static COLD_MOVES: LazyLock<IntCounter> = LazyLock::new(|| {
    counter("cold_moves_total", "Moves to a backend whose caches were filled under other settings")
});
pub static WORKER_CHANGES: LazyLock<IntCounter> = LazyLock::new(|| {
    counter("worker_changes_total", "Times that a session went to a worker with a shorter queue")
});
pub static CORES_DIVIDED: LazyLock<IntGauge> = LazyLock::new(|| {
    gauge("cores_divided", "Whether this machine's nodes keep to their shares of its cores")
});
pub static TRAVELLING_TURNS: LazyLock<IntGauge> = LazyLock::new(|| {
    gauge(
        "travelling_turns",
        "Turns that are added to the pool's size, since the leader is on another machine",
    )
});
pub static CROWD_VISITS: LazyLock<IntCounter> = LazyLock::new(|| {
    counter("crowd_visits_total", "Visits of sessions that have lately been one of many at a lock")
});
pub static BATCHES: LazyLock<IntCounter> = LazyLock::new(|| {
    counter("batches_total", "Times that several sessions' requests went to a backend in one write")
});
pub static BATCHED: LazyLock<IntCounter> =
    LazyLock::new(|| counter("batched_requests_total", "Requests that were begun in a batch"));
pub static RETURNED: LazyLock<IntCounter> = LazyLock::new(|| {
    counter("returned_requests_total", "Requests that a batch did not begin, and that queued again")
});
pub static SHORTCUTS: LazyLock<IntCounter> = LazyLock::new(|| {
    counter("shortcuts_total", "Connections to backends that have changed to a Unix socket")
});
pub static LONG_VISITS: LazyLock<IntGauge> = LazyLock::new(|| {
    gauge("long_visits", "Pooled sessions that have kept a backend beyond their turn")
});
pub static KEPT: LazyLock<IntGauge> = LazyLock::new(|| {
    gauge("kept_sessions", "Pooled sessions that have something which keeps them in a backend")
});
pub static REFUSED: LazyLock<IntCounter> =
    LazyLock::new(|| counter("refused_total", "Sessions refused for want of room or of a primary"));
pub static CUT: LazyLock<IntCounter> = LazyLock::new(|| {
    counter("cut_total", "Sessions closed because their primary was replaced or silent")
});

/// A series that appears only with its first event cannot be told from one that is misspelt.
pub fn register() {
    node::waits::follow_queue(QUEUED.clone(), JOINED_QUEUE.clone());
    for gauge in [
        &SESSIONS,
        &SESSIONS_MAX,
        &HELD,
        &HELD_REPLIES,
        &QUEUED,
        &BACKENDS,
        &LONG_VISITS,
        &KEPT,
        &CORES_DIVIDED,
        &TRAVELLING_TURNS,
    ] {
        LazyLock::force(gauge);
    }
    for counter in [
        &BACKENDS_OPENED,
        &COLD_MOVES,
        &WORKER_CHANGES,
        &CROWD_VISITS,
        &BATCHES,
        &BATCHED,
        &RETURNED,
        &SHORTCUTS,
        &EARLY_REPLIES,
        &REFUSED,
        &CUT,
    ] {
        LazyLock::force(counter);
    }
}

fn gauge(name: &str, help: &str) -> IntGauge {
    register_int_gauge!(format!("tidemark_gateway_{name}"), help).expect("the name is unique")
}

fn counter(name: &str, help: &str) -> IntCounter {
    register_int_counter!(format!("tidemark_gateway_{name}"), help).expect("the name is unique")
}

/// Adds one to a gauge for as long as it lives.
pub struct Counted(&'static IntGauge);

impl Counted {
    pub fn new(gauge: &'static IntGauge) -> Counted {
        gauge.inc();
        Counted(gauge)
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}

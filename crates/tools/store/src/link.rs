//! One direction of the store's link: it counts the objects' bytes, and can be made narrow.

use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use prometheus::{IntCounter, IntCounterVec, register_int_counter_vec};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::faults::Faults;

static BYTES: LazyLock<IntCounterVec> = LazyLock::new(|| {
    register_int_counter_vec!("tidemark_store_bytes_total", "Bytes of objects", &["direction"])
        .unwrap()
});

/// A timer wakes late by about a millisecond, which the next bytes may make up for.
const SLACK: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub struct Link {
    faults: watch::Receiver<Faults>,
    carried: IntCounter,
    free_at: Arc<Mutex<Instant>>,
}

impl Link {
    pub fn new(direction: &str, faults: watch::Receiver<Faults>) -> Link {
        let free_at = Arc::new(Mutex::new(Instant::now()));
        Link { faults, carried: BYTES.with_label_values(&[direction]), free_at }
    }

    /// Returns when so many bytes have crossed. Requests take turns, a piece at a time.
    pub async fn carry(&self, bytes: usize) {
        self.carried.inc_by(bytes as u64);
        let Some(rate) = self.faults.borrow().bytes_per_second else { return };
        let crossed_at = {
            let mut free_at = self.free_at.lock().expect("nothing panics with it");
            let takes = Duration::from_secs_f64(bytes as f64 / rate.get() as f64);
            *free_at = (*free_at).max(Instant::now() - SLACK) + takes;
            *free_at
        };
        sleep_until(crossed_at).await
    }
}

//! The one policy for asking the store again. The pauses double from the first to the longest.
//!
//! The client repeats a request for some seconds, and then gives its error. That is all that a
//! command waits for, unless it is to [`outlast_throttling`]. A node has nobody to give the error to, so it
//! goes on with [`persist`].

use std::sync::OnceLock;
use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBuilder, Retryable};
use object_store::{BackoffConfig, RetryConfig};

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// How often a request is repeated before its failure is news.
pub const REPEATS: usize = 10;

/// After this, a request that fails is not begun again. One that moves is never cut short.
const REPEATED_WITHIN: Duration = Duration::from_secs(180);

/// S3 throttles a new prefix for minutes while it scales it. A request's signature lasts for fifteen.
const THROTTLED_FOR_MAX: Duration = Duration::from_secs(600);
const LONGEST_THROTTLED_PAUSE: Duration = Duration::from_secs(5);

static ON_THROTTLING: OnceLock<fn()> = OnceLock::new();

/// For a command that copies for hours. From now on, a request that is told to slow down waits ever longer.
/// `notify` is called the first time that one waits for long.
pub fn outlast_throttling(notify: fn()) {
    ON_THROTTLING.get_or_init(|| notify);
}

/// Those of one request, beside its repeats for other failures.
pub(super) fn throttled_pauses() -> impl Iterator<Item = Duration> + Send {
    static NOTIFIED: std::sync::Once = std::sync::Once::new();
    let pauses = pauses().without_max_times().with_max_delay(LONGEST_THROTTLED_PAUSE);
    let pauses = pauses.with_total_delay(Some(THROTTLED_FOR_MAX)).build();
    pauses.map_while(|pause| {
        let notify = ON_THROTTLING.get()?;
        if pause > LONGEST_PAUSE {
            NOTIFIED.call_once(notify);
        }
        Some(pause)
    })
}

pub(super) fn of_a_request() -> RetryConfig {
    let backoff = BackoffConfig { init_backoff: FIRST_PAUSE, max_backoff: LONGEST_PAUSE, base: 2. };
    RetryConfig { backoff, max_retries: REPEATS, retry_timeout: REPEATED_WITHIN }
}

/// The jitter adds up to as much again.
pub fn pauses() -> ExponentialBuilder {
    let pauses = ExponentialBuilder::new().with_jitter().with_max_times(REPEATS);
    pauses.with_min_delay(FIRST_PAUSE / 2).with_max_delay(LONGEST_PAUSE / 2)
}

/// Repeats `attempt` until it succeeds, and tells `failed` of each error.
pub async fn persist<T, E, F: Future<Output = Result<T, E>>>(
    attempt: impl FnMut() -> F,
    mut failed: impl FnMut(&E),
) -> T {
    match attempt.retry(pauses().without_max_times()).notify(|error, _| failed(error)).await {
        Ok(answer) => answer,
        Err(_) => unreachable!("there is always another attempt"),
    }
}

/// For a loop that does more than repeat itself.
pub async fn pause() {
    tokio::time::sleep(LONGEST_PAUSE / 2).await
}

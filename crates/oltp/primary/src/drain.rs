//! Before a planned end of a term, has the gateways begin no more transactions, and waits for the others.
//!
//! Nothing that is promised rests on it. A transaction that it misses is cut as in a failover.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::{Path, Request};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use base::{Epoch, Term};
use parking_lot::Mutex;
use shim::pooling::{DRAIN_PATH, DRAIN_TIME_MAX};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

const REPEAT_INTERVAL: Duration = Duration::from_millis(250);
const ASK_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Default)]
pub struct Drain(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    term: Option<Term>,
    /// How many [`Pause`]s there are. A handover and a signal may come together.
    pauses: watch::Sender<usize>,
    /// For each gateway, when it was last asked and then had nothing in flight.
    gateways: Vec<watch::Receiver<Option<Instant>>>,
}

/// The gateways go on when it is dropped.
pub struct Pause(watch::Sender<usize>);

impl Pause {
    /// For the rest of the term.
    pub fn keep(self) {
        self.0.send_modify(|pauses| *pauses += 1);
    }
}

impl Drop for Pause {
    fn drop(&mut self) {
        self.0.send_modify(|pauses| *pauses -= 1);
    }
}

impl Drain {
    pub fn begin_term(&self, term: Term) {
        *self.0.lock() = Shared { term: Some(term), ..Shared::default() };
    }

    pub fn routes(&self, epoch: Epoch) -> Router {
        let drain = self.clone();
        let answer = move |Path(asked): Path<u64>, request: Request| async move {
            let mut shared = drain.0.lock();
            if shared.term != Some(Term(asked)) {
                return StatusCode::GONE.into_response();
            }
            let (pauses, quiet_at) = (shared.pauses.subscribe(), watch::Sender::new(None));
            shared.gateways.retain(|gateway| gateway.has_changed().is_ok());
            shared.gateways.push(quiet_at.subscribe());
            let (answer, stream) = node::admin::accept_stream(request);
            tokio::spawn(async move { keep_asking(pauses, quiet_at, stream.await?).await });
            answer
        };
        Router::new().route(&format!("{DRAIN_PATH}/{}/{{term}}", epoch.0), get(answer))
    }

    /// Returns once every gateway is quiet or gone, or the time is up.
    pub async fn pause(&self) -> Pause {
        let (pause, gateways) = {
            let shared = self.0.lock();
            shared.pauses.send_modify(|pauses| *pauses += 1);
            (Pause(shared.pauses.clone()), shared.gateways.clone())
        };
        let began = Instant::now();
        tracing::info!("draining");
        let all_are_quiet = async {
            for mut gateway in gateways {
                let _ = gateway.wait_for(|quiet_at| *quiet_at >= Some(began)).await;
            }
        };
        match timeout(DRAIN_TIME_MAX, all_are_quiet).await {
            Ok(()) => tracing::info!("drained in {:?}", began.elapsed()),
            Err(_) => tracing::warn!("a gateway is not quiet after {DRAIN_TIME_MAX:?}"),
        }
        pause
    }
}

async fn keep_asking(
    mut pauses: watch::Receiver<usize>,
    quiet_at: watch::Sender<Option<Instant>>,
    mut gateway: impl AsyncRead + AsyncWrite + Unpin,
) -> Result<Infallible> {
    loop {
        let asked_at = Instant::now();
        let is_paused = *pauses.borrow_and_update() > 0;
        gateway.write_u8(is_paused.into()).await?;
        gateway.flush().await?;
        let is_quiet = timeout(DRAIN_TIME_MAX, gateway.read_u8()).await?? != 0;
        quiet_at.send_replace(is_quiet.then_some(asked_at));
        let interval = if is_paused && !is_quiet { ASK_INTERVAL } else { REPEAT_INTERVAL };
        timeout(interval, pauses.changed()).await.unwrap_or(Ok(()))?;
    }
}

//! Tells the gateways how far the gate is open, so that they can let go of the replies that they hold.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::{Path, Request};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::get;
use base::{Epoch, Lsn, Term};
use parking_lot::Mutex;
use shim::pooling::{GATE_COMMIT, GATE_PATH, GATE_REPEAT_MS, GATE_SHUT, GATE_VERSION_2};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

/// A stream is asked for by its epoch and term, and ends with it. So no position is ever heard of in another.
#[derive(Clone, Default)]
pub struct Herald(Arc<Mutex<Option<(Term, Positions)>>>);

type Positions = watch::Receiver<News>;

#[derive(Clone, Copy)]
pub struct News {
    pub open_to: Lsn,
    /// It includes every commit whose reply `open_to` lets go.
    pub commit: Lsn,
}

impl Herald {
    /// The term is over when the sender is dropped.
    pub fn begin(&self, term: Term, commit: Lsn) -> watch::Sender<News> {
        let (sender, positions) = watch::channel(News { open_to: commit, commit });
        *self.0.lock() = Some((term, positions));
        sender
    }

    /// The streams are written by the thread that learns of commits, which then wakes no other.
    pub fn routes(&self, epoch: Epoch, commit_thread: Handle) -> Router {
        let herald = self.clone();
        let answer = move |Path(asked): Path<u64>, request: Request| async move {
            let Some((_, positions)) = herald.0.lock().clone().filter(|(term, _)| term.0 == asked)
            else {
                return StatusCode::GONE.into_response();
            };
            let with_commits = request.uri().query() == Some(GATE_VERSION_2);
            let (answer, stream) = node::admin::accept_stream(request);
            commit_thread
                .spawn(async move { announce(positions, with_commits, stream.await?).await });
            answer
        };
        Router::new().route(&format!("{GATE_PATH}/{}/{{term}}", epoch.0), get(answer))
    }
}

/// A gateway that does not read misses some positions, and holds up nobody.
async fn announce(
    mut positions: Positions,
    with_commits: bool,
    mut gateway: impl AsyncWrite + Unpin,
) -> Result<()> {
    let mut repeats = interval(Duration::from_millis(GATE_REPEAT_MS));
    repeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut say = async |numbers: &[[u8; 8]]| {
        gateway.write_all(numbers.as_flattened()).await?;
        gateway.flush().await
    };
    loop {
        let News { open_to, commit } = *positions.borrow_and_update();
        let numbers = [commit.0 | GATE_COMMIT, open_to.0].map(u64::to_be_bytes);
        say(if with_commits { &numbers } else { &numbers[1..] }).await?;
        tokio::select! {
            changed = positions.changed() => if changed.is_err() {
                return Ok(say(&[GATE_SHUT.to_be_bytes()]).await?);
            },
            _ = repeats.tick() => {}
        }
    }
}

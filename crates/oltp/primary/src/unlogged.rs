//! Whether the leader has rows in unlogged tables, or has used unlogged sequences, which end with its incarnation.

use std::convert::Infallible;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::extract::Request;
use axum::routing::get;
use node::{ClusterConfig, Member, Status};
use parking_lot::Mutex;
use shim::Channel;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, broadcast, watch};
use tokio::time::{Instant, sleep, timeout};

/// Followed by the postmaster's process id. The answer is `true` or `false`.
pub const UNLOGGED_ROWS_PATH: &str = "/unlogged-rows";

/// A stream. While it is open, writers of unlogged relations wait, so an answer of `false` stays true.
pub const UNLOGGED_BAR_PATH: &str = "/unlogged-bar";

/// A stream. The caller sends back each byte, to say that it still wants unlogged rows discarded.
pub const UNLOGGED_CONSENT_PATH: &str = "/unlogged-consent";

const CONSENT_WITHIN: Duration = Duration::from_secs(1);
const REOPEN_INTERVAL: Duration = Duration::from_millis(200);
const CALLER_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const BAR_IS_LONG_AFTER: Duration = Duration::from_secs(5);

const BARRED_FOR_LONG: &str = "writers of unlogged tables and sequences wait for a \"tidemark\" \
    command that is to stop this primary; if it has been suspended or hangs, end it";
const STOP_PUT_OFF: &str = "it has been told to stop, and will once no unlogged table has rows and no \
    unlogged sequence has been used; \"tidemark handover --discard-unlogged\" or SIGKILL discards them";

#[derive(Clone)]
pub struct Unlogged {
    status: watch::Receiver<Status>,
    shared: Arc<Mutex<Shared>>,
    /// To each caller of [`UNLOGGED_CONSENT_PATH`]. A question is notified when one has answered it.
    questions: broadcast::Sender<Arc<Notify>>,
}

#[derive(Default)]
struct Shared {
    bars: usize,
    long_bars: usize,
    stops_put_off: usize,
    channel: Weak<Channel>,
}

impl Shared {
    fn change(shared: &Mutex<Shared>, change: impl FnOnce(&mut Shared)) {
        let mut shared = shared.lock();
        change(&mut shared);
        if let Some(channel) = shared.channel.upgrade() {
            channel.bar_unlogged(shared.bars > 0);
        }
    }
}

impl Unlogged {
    pub fn new(status: watch::Receiver<Status>) -> Unlogged {
        Unlogged { status, shared: Arc::default(), questions: broadcast::Sender::new(1) }
    }

    /// A bar holds for an incarnation that begins under it, too.
    pub fn begin(&self, channel: &Arc<Channel>) {
        Shared::change(&self.shared, |shared| shared.channel = Arc::downgrade(channel));
    }

    pub fn routes(&self) -> Router {
        let this = self.clone();
        let answer = move || async move { this.has_rows().await.to_string() };
        let this = self.clone();
        let bar = move |request: Request| async move {
            let bar = this.count(|shared| &mut shared.bars);
            let (answer, stream) = node::admin::accept_stream(request);
            tokio::spawn(async move {
                let (began, mut long) = (Instant::now(), None);
                let (_bar, Ok(mut caller)) = (bar, stream.await) else { return };
                while caller.write_all(&[0]).await.and(caller.flush().await).is_ok() {
                    if began.elapsed() > BAR_IS_LONG_AFTER {
                        long.get_or_insert_with(|| this.count(|shared| &mut shared.long_bars));
                    }
                    sleep(CALLER_CHECK_INTERVAL).await;
                }
            });
            answer
        };
        let questions = self.questions.clone();
        let consent = move |request: Request| async move {
            let questions = questions.subscribe();
            let (answer, stream) = node::admin::accept_stream(request);
            tokio::spawn(async move { put_questions(questions, stream.await?).await });
            answer
        };
        Router::new()
            .route(&format!("{UNLOGGED_ROWS_PATH}/{{postmaster_pid}}"), get(answer))
            .route(UNLOGGED_BAR_PATH, get(bar))
            .route(UNLOGGED_CONSENT_PATH, get(consent))
    }

    /// For a stop by signal, which can only be put off. Returns once that would lose nothing.
    pub async fn bar_when_empty(&self) -> Counted {
        let mut put_off = None;
        loop {
            if let Some(bar) = self.bar_if_empty().await {
                return bar;
            }
            put_off.get_or_insert_with(|| {
                tracing::warn!("{STOP_PUT_OFF}");
                self.count(|shared| &mut shared.stops_put_off)
            });
            sleep(LOOK_INTERVAL).await;
        }
    }

    /// While the bar is kept, the incarnation can end with no loss.
    pub async fn bar_if_empty(&self) -> Option<Counted> {
        // The first look spares the writers of a table that has rows anyway.
        let bar = (!self.has_rows().await).then(|| self.count(|shared| &mut shared.bars))?;
        (!self.has_rows().await).then_some(bar)
    }

    /// While the bar is kept, the incarnation can end with no row that is newer than a command's wish
    /// to discard it. The command is asked after the bar is set, so a late answer is as good as any.
    pub async fn bar_if_consented(&self) -> Option<Counted> {
        let is_anyone_there = self.questions.receiver_count() > 0;
        let bar = is_anyone_there.then(|| self.count(|shared| &mut shared.bars))?;
        let question = Arc::new(Notify::new());
        self.questions.send(question.clone()).ok()?;
        timeout(CONSENT_WITHIN, question.notified()).await.ok().map(|()| bar)
    }

    pub fn fence(&self, _bar: &Counted) {
        if let Some(channel) = self.shared.lock().channel.upgrade() {
            channel.fence();
        }
    }

    pub fn complaint(&self) -> Option<String> {
        let shared = self.shared.lock();
        let put_off = (shared.stops_put_off > 0).then_some(STOP_PUT_OFF);
        (shared.long_bars > 0).then_some(BARRED_FOR_LONG).or(put_off).map(str::to_owned)
    }

    async fn has_rows(&self) -> bool {
        if self.status.borrow().postmaster_pid.is_none() {
            return false;
        }
        if self.shared.lock().channel.upgrade().is_some_and(|it| it.has_unlogged_rows()) {
            return true;
        }
        // The rows may have gone by a SET LOGGED whose commit no majority has yet.
        let written = self.shared.lock().channel.upgrade().map(|channel| channel.written());
        let is_saved = |it: &Status| it.commit.is_none() || it.commit >= written;
        self.status.clone().wait_for(is_saved).await.is_err()
    }

    fn count(&self, counter: fn(&mut Shared) -> &mut usize) -> Counted {
        Shared::change(&self.shared, |shared| *counter(shared) += 1);
        Counted { shared: self.shared.clone(), counter }
    }
}

/// One at a time, so that no answer is taken for that of a later question.
async fn put_questions(
    mut questions: broadcast::Receiver<Arc<Notify>>,
    mut caller: impl AsyncRead + AsyncWrite + Unpin,
) -> Result<()> {
    loop {
        let question = tokio::select! {
            question = questions.recv() => match question {
                Ok(question) => question,
                Err(broadcast::error::RecvError::Lagged(_)) => continue,
                Err(broadcast::error::RecvError::Closed) => return Ok(()),
            },
            _gone = caller.read_u8() => return Ok(()),
        };
        caller.write_u8(0).await?;
        caller.flush().await?;
        caller.read_u8().await?;
        question.notify_one();
    }
}

/// Lets `leader` discard unlogged rows in a handover, for as long as this is polled.
pub async fn consent_to_discard(cluster: &ClusterConfig, leader: &Member) -> Infallible {
    let answer = async || -> Result<Infallible> {
        let mut stream = node::admin::open_stream(cluster, leader, UNLOGGED_CONSENT_PATH).await?;
        loop {
            let question = stream.read_u8().await?;
            stream.write_u8(question).await?;
            stream.flush().await?;
        }
    };
    loop {
        // An older build has no such route, and discards unasked.
        answer().await.ok();
        sleep(REOPEN_INTERVAL).await;
    }
}

/// One in a counter, until it is dropped.
pub struct Counted {
    shared: Arc<Mutex<Shared>>,
    counter: fn(&mut Shared) -> &mut usize,
}

impl Drop for Counted {
    fn drop(&mut self) {
        Shared::change(&self.shared, |shared| *(self.counter)(shared) -= 1);
    }
}

/// For a supervisor on this machine that does not answer.
pub fn has_unlogged_rows(node_dir: &Path, pid: u32, postmaster_pid: u32) -> std::io::Result<bool> {
    let counted = Channel::has_unlogged_rows_in(pid)?;
    Ok(counted.unwrap_or_else(|| has_traces_on_disk(node_dir, postmaster_pid)))
}

/// The leader that an upgrade stops may be of a release that keeps no count, and has only its files' sizes and modes.
fn has_traces_on_disk(node_dir: &Path, postmaster_pid: u32) -> bool {
    const USED_SEQUENCE_MODE: u32 = 0o300;
    let is_current = |directory: &PathBuf| {
        node::postgres::lock_file(directory).first() == Some(&postmaster_pid.to_string())
    };
    let bytes = |path: &str| fs::symlink_metadata(path).map(|file| file.len()).ok();
    let is_used = |path: &str| {
        fs::symlink_metadata(path).is_ok_and(|file| file.mode() & 0o777 == USED_SEQUENCE_MODE)
    };
    let is_init_fork_of_rows = |file: PathBuf| {
        let file = file.to_string_lossy();
        let main = file.strip_suffix("_init");
        main.is_some_and(|main| bytes(&file) == Some(0) && bytes(main) > Some(0) || is_used(&file))
    };
    let databases =
        entries(node_dir.to_owned()).filter(is_current).flat_map(|it| entries(it.join("base")));
    databases.flat_map(entries).any(is_init_fork_of_rows)
}

fn entries(directory: PathBuf) -> impl Iterator<Item = PathBuf> {
    directory.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}

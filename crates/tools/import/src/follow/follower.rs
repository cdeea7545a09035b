//! One attempt at following: applying, and all that goes on beside it.

use std::cell::Cell;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use base::Lsn;
use indicatif::HumanBytes;
use pgformat::Version;
use tokio::time::{Instant, sleep};

use super::additions::Additions;
use super::apply::{Applier, error_code};
use super::checker::Checker;
use super::progress::{Origin, Progress};
use super::reader::Relay;
use super::schema::SIGNS_OF_CHANGE;
use super::{Sides, Stopped};
use crate::locks::{GiveWay, giving_way};

const REPORT_EVERY: Duration = Duration::from_secs(10);
/// A look at the source's definitions is followed by a rest of this many times its length.
const REST_FACTOR: u32 = 10;

/// The classes of errors that come from a change itself: a value, a constraint, a name or right, a limit, a `RAISE`.
const REFUSALS: [&str; 5] = ["22", "23", "42", "54", "P0"];
const LOCK_NOT_AVAILABLE: &str = "55P03";

pub struct Follower<'a> {
    pub sides: &'a Sides,
    pub applied: Cell<Lsn>,
    pub version: Version,
    pub jobs: usize,
    /// A cutover has none, since it compares for itself.
    pub checker: Option<&'a Checker<'a>>,
    pub worked_at: &'a Cell<Instant>,
    /// The copy has refused a batch that was reduced to its outcome, so each change is applied by itself.
    pub is_in_order: &'a Cell<bool>,
    pub tell: &'a dyn Fn(&str),
}

impl Follower<'_> {
    pub async fn run(&self) -> Result<Infallible> {
        let Sides { slot, copy, .. } = self.sides;
        let stored = Origin::of(copy).await?;
        let mut additions = None;
        if !stored.shape.is_still(&slot.shape().await?) {
            additions = Some(self.find_additions(&stored).await?);
        }
        let origin = additions.as_ref().map_or(&stored, |it| &it.origin);
        let added = Cell::new(additions.as_ref().map(|it| it.names.join(", ")));
        let (relay, lag) = (&Relay::new(slot, &self.applied), &Cell::new(None));
        let committed = |applied, waited| {
            if let Some(names) = added.take().filter(|it| !it.is_empty()) {
                (self.tell)(&format!("The copy has got {names}, as the source has."));
            }
            self.applied.set(applied);
            self.worked_at.set(Instant::now());
            lag.set(lag.get().max(Some(waited)));
        };
        let applier = Applier {
            sides: self.sides,
            shape: &origin.shape,
            additions: additions.as_ref(),
            relay,
            jobs: self.jobs,
            is_in_order: self.is_in_order.get(),
            committed: &committed,
        };
        let follow = async {
            let reader = relay.first().await?;
            let check = async {
                match self.checker {
                    Some(checker) => checker.run(self.sides).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                failure = applier.run(reader) => failure,
                failure = relay.prepare_successors() => failure,
                never = check => Ok(never),
            }
        };
        let Err(error): Result<Infallible> = tokio::select! {
            failure = Box::pin(follow) => failure,
            failure = self.report(relay, lag) => failure,
            failure = self.watch(origin) => failure,
        };
        let complaint = error.root_cause().to_string();
        match error_code(&complaint) {
            Some(LOCK_NOT_AVAILABLE) => Err(self.sides.naming_lock_holders(error).await),
            Some(code) if REFUSALS.contains(&&code[..2]) => {
                let progress = Progress::of(copy).await?.filter(|it| !it.is_cut_over);
                let is_alone = progress.is_some_and(|it| it.applied == self.applied.get());
                ensure!(is_alone, "another command has changed the copy");
                self.look_at_schema(origin).await?;
                ensure!(
                    self.is_in_order.replace(true),
                    "the copy has refused a batch, so each change is now applied by itself, which is slower"
                );
                Err(Stopped::Refused(complaint).into())
            }
            _ => Err(error),
        }
    }

    /// The marks also move the slot past the WAL of the source's other databases, when this one is idle.
    async fn report(&self, relay: &Relay<'_>, lag: &Cell<Option<Duration>>) -> Result<Infallible> {
        loop {
            sleep(REPORT_EVERY).await;
            let (end, applied) = (self.sides.slot.mark().await?, self.applied.get());
            let bytes = HumanBytes(end.0.saturating_sub(applied.0));
            let waited = lag.take().map(|it| format!(" No commit took over {it:.2?} to arrive."));
            (self.tell)(&format!(
                "Following the source at {applied}, {bytes} of its WAL behind.{}",
                waited.unwrap_or_default()
            ));
            relay.advance().await?;
        }
    }

    /// So that the cutover, with the writers stopped, is not the first to notice a new function or grant.
    async fn watch(&self, origin: &Origin) -> Result<Infallible> {
        let mut cleared = None;
        loop {
            let asked_at = Instant::now();
            let signs = self.sides.slot.source.execute(SIGNS_OF_CHANGE).await.ok();
            if (signs.is_none() || signs != cleared) && self.look_at_schema(origin).await? {
                cleared = signs;
            }
            sleep(REPORT_EVERY + asked_at.elapsed() * REST_FACTOR).await;
        }
    }

    /// Fails only if it sees a change. Gives whether it could look: the source's locks may keep it from that.
    async fn look_at_schema(&self, origin: &Origin) -> Result<bool> {
        let look = async |source| origin.schema.require_unchanged(&source).await;
        match giving_way(&self.sides.slot.source, GiveWay::ToAnyWaiter, look).await {
            Err(error) if error.is::<Stopped>() => {
                self.find_additions(origin).await?;
                anyhow::bail!("the source's definitions have changed")
            }
            outcome => Ok(outcome.is_ok()),
        }
    }

    async fn find_additions(&self, origin: &Origin) -> Result<Additions> {
        let Sides { slot, copy, .. } = self.sides;
        let find =
            async |source| Additions::find(&self.sides.through(source), origin, self.version).await;
        let found = Box::pin(giving_way(&slot.source, GiveWay::WhileWaiting, find)).await;
        // They were told from what the copy has.
        let is_same = Origin::of(copy).await?.shape.is_still(&origin.shape);
        ensure!(is_same || found.is_ok(), "the copy's definitions are changing");
        found
    }
}

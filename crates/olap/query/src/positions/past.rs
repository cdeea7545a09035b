//! Finds the view at a given position or time, and says why when there is none.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use base::Lsn;
use feed::ReadAt;
use lake::Cut;
use pgformat::state::Timestamp;
use tokio::time::{Instant, timeout, timeout_at};
use types::{Error, Result, SqlState};

use super::{Positions, not_now};
use crate::choice::Choice;
use crate::reading::View;

const PASTS_MAX: usize = 8;

/// Reading the past may take many requests to a slow store, which `max_wait` is not meant for.
const PAST_WAIT_MIN: Duration = Duration::from_secs(60);
/// For all that a statement does to reach its tables there, unless `max_wait` is longer.
const PAST_STATEMENT_WAIT_MIN: Duration = Duration::from_secs(90);
const HORIZON_WAIT: Duration = Duration::from_millis(250);

impl Positions {
    pub(super) async fn position_at(&self, time: Timestamp, deadline: Instant) -> Result<Lsn> {
        if let Some((_, position)) = self.times.lock().iter().find(|(known, _)| *known == time) {
            return Ok(*position);
        }
        let name = Choice::AtTime(time);
        if time > SystemTime::now().into() {
            return Err(not_now(format!("cannot read at {name}: that time has not come yet")));
        }
        let latest = self.latest(deadline).await?.position;
        let found = timeout(PAST_WAIT_MIN, self.pages.position_at(time, latest)).await;
        let found =
            found.map_err(|_| not_now(format!("no pageserver gives the position at {name}")))?;
        let position = found.map_err(|error| {
            let is_old = matches!(error, pageclient::Error::TimeOutsideRetention { .. });
            let code = if is_old { SqlState::SNAPSHOT_TOO_OLD } else { SqlState::IO_ERROR };
            code.error(format!("cannot read at {name}: {error}"))
        })?;
        // Only a later commit settles it. Until then, one from before that time may be under way.
        if position < latest {
            let mut times = self.times.lock();
            times.push_front((time, position));
            times.truncate(PASTS_MAX);
        }
        Ok(position)
    }

    pub async fn first_safe_from(&self, position: Lsn) -> Result<Lsn> {
        self.pages.first_safe(position).await.map_err(|error| self.explain(position, error.into()))
    }

    pub(super) async fn exactly(&self, position: Lsn, deadline: Instant) -> Result<Arc<View>> {
        if position < self.earliest {
            let refusal = feed::Error::OutsideRetention { at: position, oldest: self.earliest };
            return Err(self.explain(position, refusal.into()));
        }
        let Some(newest) = self.reach(position, deadline).await else {
            let range = self.range(self.oldest().await);
            let problem = "is not committed, or has not reached this node";
            return Err(not_now(format!("position {position} {problem}; {range}")));
        };
        let kept = [&self.pasts, &self.recent].into_iter().find_map(|views| {
            views.lock().iter().map(|it| &it.1).find(|it| it.position == position).cloned()
        });
        let known = kept.or_else(|| (newest.position == position).then(|| newest.clone()));
        let view = match known.clone() {
            Some(view) => view,
            None => {
                let deadline = deadline.max(Instant::now() + PAST_WAIT_MIN);
                let silent =
                    |_| not_now(format!("the store or the pageservers do not give {position}"));
                let past = timeout_at(deadline, self.open_past(position, newest.clone()))
                    .await
                    .map_err(silent)?;
                past.map_err(|error| self.explain(position, error))?.into()
            }
        };
        // A later cut mends the present, but the cuts of the past stay as they are.
        let past = match view.around(&self.lake.lost_of_tables(), &newest.start.cut, &self.holder) {
            Some(detour) => detour.into(),
            None if known.is_some() => return Ok(view),
            None => view,
        };
        self.keep(past.clone());
        Ok(past)
    }

    /// For the next readers that ask for its position.
    pub fn keep(&self, view: Arc<View>) {
        let mut pasts = self.pasts.lock();
        pasts.retain(|it| it.1.position != view.position);
        pasts.push_front((Instant::now(), view));
        pasts.truncate(PASTS_MAX);
    }

    async fn open_past(&self, position: Lsn, newest: Arc<View>) -> anyhow::Result<View> {
        let _hold = self.holder.lasting(position);
        let landmarks = [&self.recent, &self.landmarks].map(|views| views.lock().clone());
        let start = match landmarks.into_iter().flatten().find(|(_, it)| it.position <= position) {
            Some((_, landmark)) => Ok(landmark),
            None if newest.start.cut.position <= position => {
                Ok(self.view_of(newest.start.cut.clone()))
            }
            None => {
                let oldest = self.holder.confirm().await;
                anyhow::ensure!(
                    position >= oldest,
                    feed::Error::OutsideRetention { at: position, oldest }
                );
                self.retained_cut(position, oldest).await.map(|cut| self.view_of(cut))
            }
        };
        match async { start?.later(position, self).await }.await {
            // The pages alone can say whether the position is retained, and give its rows if it is.
            Err(_) => self.view_of(Arc::default()).later(position, self).await,
            past => past,
        }
    }

    /// The cut to read `position` from. It is the empty one if that has expired.
    async fn retained_cut(&self, position: Lsn, oldest: Lsn) -> anyhow::Result<Arc<Cut>> {
        let is_retained = self.lake.position_at_or_before(position).await? >= oldest;
        if is_retained { self.lake.cut_at_or_before(position).await } else { Ok(Arc::default()) }
    }

    /// What a client is told when a position in the past cannot be read.
    pub fn explain(&self, position: Lsn, error: anyhow::Error) -> Error {
        match error.downcast_ref() {
            Some(feed::Error::OutsideRetention { oldest, .. }) => SqlState::SNAPSHOT_TOO_OLD.error(
                format!("position {position} is not retained; {}", self.range(Some(*oldest))),
            ),
            _ if error.is::<crate::spill::Full>() => {
                SqlState::OUT_OF_MEMORY.error(error.to_string())
            }
            _ => SqlState::IO_ERROR.error(format!("cannot read position {position}: {error:#}")),
        }
    }

    /// The pageservers name their oldest position when they refuse an older one.
    async fn oldest(&self) -> Option<Lsn> {
        match timeout(HORIZON_WAIT, self.feed.catalog(ReadAt::exactly(Lsn(1)))).await {
            Ok(Err(feed::Error::OutsideRetention { oldest, .. })) => Some(oldest),
            _ => None,
        }
    }

    fn range(&self, oldest: Option<Lsn>) -> String {
        let newest = self.available().map_or(Lsn::ZERO, |snapshot| snapshot.position);
        match oldest {
            Some(oldest) => format!("the readable range is {oldest} to {newest}"),
            None => format!("the readable range ends at {newest}"),
        }
    }
}

/// The feed waits for as long as the pageservers are slow or away, and a client must not.
pub(super) async fn in_the_past<T>(
    choice: Choice,
    began: Instant,
    deadline: Instant,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    let deadline = deadline.max(began + PAST_STATEMENT_WAIT_MIN);
    timeout_at(deadline, work).await.unwrap_or_else(|_| {
        Err(SqlState::IO_ERROR.error(format!(
            "cannot read at {choice}: the store and the pageservers have not given all that it \
             needs in {} s; set tidemark.max_wait higher than that to wait for longer",
            (deadline - began).as_secs()
        )))
    })
}

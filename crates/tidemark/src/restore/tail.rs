//! The end of a surviving safekeeper's log, which it does not know to be committed.
//!
//! A safekeeper hears of a commit after the client does, so that end may have been acknowledged. Keeping
//! what was not is harmless: those clients had no answer. But a later term may have replaced it, so it is
//! kept only if nothing that outlasts the restore can be of such a term.
//!
//! A safekeeper that has lost its `progress` has set its whole log aside, and may know of no commit in it.
//! The bucket's log takes the place of that knowledge: the two are compared before anything is added, and
//! so are the pageservers' layers beyond it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use base::{Lsn, Term};
use logclient::protocol::{ANSWER_TIMEOUT, Call, LogCall, SetAside};
use logclient::{Census, Link};
use node::{ClusterConfig, Role};
use pageserver::restore::{ReplicaDir, Survey};
use quorum::{Gossip, MemberId, Report, Request, Seat, Standing};

use super::SALVAGE_WITHIN;
use crate::{progress, status};

/// Of the terms that a survivor may be following with no record of theirs yet.
const TERMS_MAX: usize = 1000;

pub struct Tail {
    seat: Seat,
    report: Report,
    end: Lsn,
    pub is_set_aside: bool,
}

impl Tail {
    /// That of the log which an election among the survivors would adopt.
    pub async fn find(survey: &Survey, census: &Census, replicas: &[ReplicaDir]) -> Option<Tail> {
        let (mut reports, asides) = (census.reports.clone(), set_aside(survey, census).await);
        for (id, SetAside { tip, commit }) in &asides {
            let report = reports.get_mut(id)?;
            (report.last_term, report.flushed.end, report.commit) = (tip.term, tip.end, *commit);
        }
        let rank = |id, it: &Report| (it.tip(), !asides.contains_key(id), it.commit.end);
        let (id, best) = reports.iter().max_by_key(|(id, it)| rank(*id, it))?;
        let (seat, is_set_aside) = (census.roster.seat(*id)?.clone(), asides.contains_key(id));
        let mut tail = Tail { seat, report: best.clone(), end: best.flushed.end, is_set_aside };
        if !tail.is_unopposed(survey, &reports, replicas).await {
            tail.end = best.commit.end;
        }
        let given = census.reports.get(id)?.commit.end;
        (tail.end > given && (!is_set_aside || tail.end > survey.reach)).then_some(tail)
    }

    async fn is_unopposed(
        &self,
        survey: &Survey,
        reports: &BTreeMap<MemberId, Report>,
        replicas: &[ReplicaDir],
    ) -> bool {
        let best = &self.report;
        let agrees =
            |it: &Report| it.commit.end <= best.commit.end || it.promised <= best.last_term;
        if best.standing == Standing::Damaged || !reports.values().all(agrees) {
            return false;
        }
        let compared = if self.is_set_aside { survey.reach } else { Lsn::ZERO };
        let committed = reports.values().map(|it| it.commit.end).fold(compared, Lsn::max);
        // Layers have only committed log, and do not say of which term.
        let is_beyond = |it: &ReplicaDir| it.is_of(&survey.cluster) && it.position() > committed;
        if !(self.is_set_aside && committed == compared) && replicas.iter().any(is_beyond) {
            return false;
        }
        for (node, it) in status::ask_nodes(&survey.cluster).await {
            if node.role == Role::Pageserver
                && it.consumed > Some(committed)
                && it.term.is_none_or(|term| term > best.last_term)
            {
                return false;
            }
        }
        survey.furthest().await <= committed
    }

    pub fn end(&self) -> Lsn {
        self.end
    }

    /// Has the safekeeper give it out, and says up to where. The epoch must have been ended.
    pub async fn commit(&self, cluster: &ClusterConfig) -> Result<Lsn> {
        let Report { last_term, promised, .. } = self.report;
        if self.is_set_aside {
            let call = Call::Log(LogCall::SetAside { takes_back: true });
            let mut link = Link::to(cluster, &self.seat);
            let taken: Option<SetAside> = link.call(&call, SALVAGE_WITHIN).await?;
            taken.with_context(|| format!("{} has not taken its log back", self.seat.name))?;
        }
        let mut link = Link::to(cluster, &self.seat);
        // It heeds only the term that it follows.
        for term in (last_term.0..promised.0).take(TERMS_MAX).map(Term).chain([promised]) {
            link.tell(&Call::Quorum(Request::Commit { term, commit: self.end() })).await?;
        }
        Ok(link.poll(0, Gossip::default()).await?.commit.end)
    }
}

async fn set_aside(survey: &Survey, census: &Census) -> BTreeMap<MemberId, SetAside> {
    let (call, mut found) = (Call::Log(LogCall::SetAside { takes_back: false }), BTreeMap::new());
    let is_rejoining = |it: &Report| it.standing == Standing::Rejoining;
    for (seat, _) in census.roster.seats() {
        if census.reports.get(&seat.id).is_some_and(is_rejoining) {
            let mut link = Link::to(&survey.cluster, seat);
            match link.call::<Option<SetAside>>(&call, ANSWER_TIMEOUT).await {
                Ok(aside) => found.extend(aside.map(|it| (seat.id, it))),
                Err(error) => progress(format_args!(
                    "{error:#}. If it has set a log aside, that is not used."
                )),
            }
        }
    }
    found
}

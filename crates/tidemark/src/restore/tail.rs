//! The end of a surviving safekeeper's log, which it does not know to be committed.
//!
//! A safekeeper hears of a commit after the client does, so that end may have been acknowledged. Keeping
//! what was not is harmless: those clients had no answer. But a later term may have replaced it, so it is
//! kept only if nothing that outlasts the restore can be of such a term.

use anyhow::Result;
use base::{Lsn, Term};
use logclient::protocol::Call;
use logclient::{Census, Link};
use node::{ClusterConfig, Role};
use pageserver::restore::{ReplicaDir, Survey};
use quorum::{Gossip, Report, Request, Seat, Standing};

use crate::status;

/// Of the terms that a survivor may be following with no record of theirs yet.
const TERMS_MAX: usize = 1000;

pub struct Tail {
    seat: Seat,
    report: Report,
}

impl Tail {
    /// That of the log which an election among the survivors would adopt.
    pub async fn find(survey: &Survey, census: &Census, replicas: &[ReplicaDir]) -> Option<Tail> {
        let (id, best) = census.reports.iter().max_by_key(|(_, it)| (it.tip(), it.commit.end))?;
        let is_known = |position: Lsn| position <= best.commit.end;
        let agrees = |it: &Report| is_known(it.commit.end) || it.promised <= best.last_term;
        if is_known(best.flushed.end)
            || best.standing == Standing::Damaged
            || !census.reports.values().all(agrees)
        {
            return None;
        }
        let committed = census.reports.values().map(|it| it.commit.end).max()?;
        // Layers have only committed log, and do not say of which term.
        if replicas.iter().any(|it| it.is_of(&survey.cluster) && it.position() > committed) {
            return None;
        }
        for pageserver in survey.cluster.with_role(Role::Pageserver) {
            if let Some(it) = status::ask(&survey.cluster, pageserver).await
                && it.consumed > Some(committed)
                && it.term.is_none_or(|term| term > best.last_term)
            {
                return None;
            }
        }
        let tail = Tail { seat: census.roster.seat(*id)?.clone(), report: best.clone() };
        (survey.furthest().await <= committed).then_some(tail)
    }

    pub fn end(&self) -> Lsn {
        self.report.flushed.end
    }

    /// Has the safekeeper give it out, and says up to where. The epoch must have been ended.
    pub async fn commit(&self, cluster: &ClusterConfig) -> Result<Lsn> {
        let Report { last_term, promised, .. } = self.report;
        let mut link = Link::to(cluster, &self.seat);
        // It heeds only the term that it follows.
        for term in (last_term.0..promised.0).take(TERMS_MAX).map(Term).chain([promised]) {
            link.tell(&Call::Quorum(Request::Commit { term, commit: self.end() })).await?;
        }
        Ok(link.poll(0, Gossip::default()).await?.commit.end)
    }
}

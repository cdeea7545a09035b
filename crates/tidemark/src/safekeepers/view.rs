//! What people and scripts are told of the members, and of a change that is under way.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use base::Lsn;
use bytesize::ByteSize;
use logclient::{Directory, Survey};
use node::{State, Status};
use quorum::{Duty, Seat, Standing};
use serde_json::json;
use tokio::time::timeout;

use super::FIND_WITHIN;
use crate::{output, progress};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Whether the roster is known, and all its members that `matter` have answered.
pub fn has_heard_all(survey: &Survey, matters: impl Fn(&Seat) -> bool) -> bool {
    let seats = survey.roster.seats();
    !seats.is_empty()
        && seats.iter().all(|(seat, _)| !matters(seat) || survey.reports.contains_key(&seat.id))
}

/// A member's status, as far as the quorum's protocol tells it.
pub fn status_of(survey: &Survey, seat: &Seat) -> Status {
    let Some(report) = survey.reports.get(&seat.id) else { return Status::default() };
    let is_up = report.standing == Standing::Voting && report.has_caught_up;
    Status {
        state: if is_up { State::Up } else { State::CatchingUp },
        term: Some(report.promised),
        commit: Some(report.commit.end),
        flushed: Some(report.flushed.end),
        ..Status::default()
    }
}

pub async fn list(directory: &Directory, as_json: bool) -> Result<()> {
    timeout(FIND_WITHIN, directory.survey_when(|survey| has_heard_all(survey, |_| false)))
        .await
        .context("no safekeeper answers")?;
    let all =
        timeout(ANSWER_WITHIN, directory.survey_when(|survey| has_heard_all(survey, |_| true)));
    let survey = all.await.unwrap_or_else(|_| directory.survey());
    let rows =
        survey.roster.seats().iter().map(|(seat, duty)| {
            (seat, format!("{duty:?}").to_lowercase(), status_of(&survey, seat))
        });
    if as_json {
        let members = rows.map(|(Seat { name, address, .. }, duty, Status { state, flushed, .. })| {
            json!({"name": name, "address": address, "duty": duty, "state": state, "flushed": flushed})
        });
        let members: Vec<_> = members.collect();
        return output(json!({"has_majority": survey.is_confirmed(), "members": members}));
    }
    let row = |[name, duty, state, address, position]: [&str; 5]| {
        output(format!("{name:<16}{duty:<10}{state:<13}{address:<23}{position}").trim_end())
    };
    row(["NAME", "DUTY", "STATE", "ADDRESS", "POSITION"])?;
    for (seat, duty, status) in rows {
        let position = status.flushed.map(|end| end.to_string()).unwrap_or_default();
        row([&seat.name, &duty, &status.state.to_string(), &seat.address, &position])?;
    }
    Ok(())
}

/// Tells of each step, and between them what the change is waiting for.
pub fn reporter() -> impl FnMut(&Survey) {
    let (mut members, mut obstacle, mut told_at) = (String::new(), String::new(), Instant::now());
    move |survey| {
        let is_news = |told: &mut String, now: String| std::mem::replace(told, now) != *told;
        if is_news(&mut members, survey.roster.to_string()) {
            progress(format_args!("Members: {members}."));
            told_at = Instant::now();
        } else if told_at.elapsed() > REPORT_INTERVAL && is_news(&mut obstacle, obstacle_in(survey))
        {
            progress(format_args!("Waiting for {obstacle}."));
            told_at = Instant::now();
        }
    }
}

fn obstacle_in(survey: &Survey) -> String {
    if !survey.is_confirmed() {
        return "a majority of the safekeepers to answer".to_owned();
    }
    let commit = survey.reports.values().map(|report| report.commit.end).max().unwrap_or_default();
    let needed = survey.roster.seats().iter().filter(|(_, duty)| *duty != Duty::Leaving);
    let obstacles = needed.filter_map(|(seat, duty)| match status_of(survey, seat).flushed {
        None => Some(format!("{}, which does not answer", seat.name)),
        Some(Lsn::ZERO) => Some(format!("a primary to send {} the log", seat.name)),
        Some(end) if *duty == Duty::Joining => {
            Some(format!("{}, which is {} behind", seat.name, ByteSize(commit.bytes_since(end))))
        }
        Some(_) => None,
    });
    obstacles.reduce(|all, next| format!("{all}, and {next}")).unwrap_or("a primary".to_owned())
}

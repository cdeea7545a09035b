//! What people and scripts are told of the members, and of a change that is under way.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use base::Lsn;
use bytesize::ByteSize;
use logclient::{Census, Directory};
use node::Status;
use quorum::{Duty, Seat};
use serde_json::json;
use tokio::time::timeout;

use super::FIND_WITHIN;
use crate::{output, progress};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub async fn list(directory: &Directory, as_json: bool) -> Result<()> {
    timeout(FIND_WITHIN, directory.census_when(|census| census.has_heard_all(|_| false)))
        .await
        .context("no safekeeper answers")?;
    let census = directory.census_of(|_| true, (Instant::now() + ANSWER_WITHIN).into()).await;
    let rows = census
        .roster
        .seats()
        .iter()
        .map(|(seat, duty)| (seat, format!("{duty:?}").to_lowercase(), census.status_of(seat)));
    if as_json {
        let members = rows.map(|(Seat { name, address, .. }, duty, Status { state, flushed, .. })| {
            json!({"name": name, "address": address, "duty": duty, "state": state, "flushed": flushed})
        });
        let members: Vec<_> = members.collect();
        return output(json!({"has_majority": census.is_confirmed(), "members": members}));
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
pub fn reporter() -> impl FnMut(&Census) {
    let (mut members, mut obstacle, mut told_at) = (String::new(), String::new(), Instant::now());
    move |census| {
        let is_news = |told: &mut String, now: String| std::mem::replace(told, now) != *told;
        if is_news(&mut members, census.roster.to_string()) {
            progress(format_args!("Members: {members}."));
            told_at = Instant::now();
        } else if told_at.elapsed() > REPORT_INTERVAL && is_news(&mut obstacle, obstacle_in(census))
        {
            progress(format_args!("Waiting for {obstacle}."));
            told_at = Instant::now();
        }
    }
}

fn obstacle_in(census: &Census) -> String {
    if !census.is_confirmed() {
        return "a majority of the safekeepers to answer".to_owned();
    }
    let commit = census.reports.values().map(|report| report.commit.end).max().unwrap_or_default();
    let needed = census.roster.seats().iter().filter(|(_, duty)| *duty != Duty::Leaving);
    let obstacles = needed.filter_map(|(seat, duty)| match census.status_of(seat).flushed {
        None => Some(format!("{}, which does not answer", seat.name)),
        Some(Lsn::ZERO) => Some(format!("a primary to send {} the log", seat.name)),
        Some(end) if *duty == Duty::Joining => {
            Some(format!("{}, which is {} behind", seat.name, ByteSize(commit.bytes_since(end))))
        }
        Some(_) => None,
    });
    obstacles.reduce(|all, next| format!("{all}, and {next}")).unwrap_or("a primary".to_owned())
}

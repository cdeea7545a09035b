//! A client that has nothing to do with any job: it writes a table of its own, and reads it at `latest`.

use anyhow::Result;
use futures::future::join_all;
use tokio_postgres::error::SqlState;

use super::session::{Session, sqlstate};
use crate::history::Service;

pub const TABLE: &str = "chaos_bystander";
pub const SCHEMA: &str = "
    CREATE TABLE chaos_bystander (n bigint);
    CREATE ROLE stranger LOGIN PASSWORD 'stranger'";
const ROUNDS_PER_SECOND: f64 = 10.0;

pub async fn stand_by(mut oltp: Session, mut olap: Vec<Session>) {
    let shared = oltp.shared.clone();
    let mut pace = shared.pace(ROUNDS_PER_SECOND);
    while pace.next().await {
        if !shared.is_any_hushed() {
            let _ = round(&mut oltp, &mut olap).await;
        }
    }
}

/// Says whether all were served.
pub async fn round(oltp: &mut Session, olap: &mut [Session]) -> bool {
    let shared = oltp.shared.clone();
    let n = shared.new_id();
    if !shared.recorder.wait(Service::Commit, insert(oltp, n)).await {
        return false;
    }
    let read = async |session: &mut Session| {
        let query = format!("SELECT count(*) FROM {TABLE} WHERE n = {n}");
        let count: u64 = session.run(&query).await?.row()?.get(0)?;
        if count != 1 {
            shared.refute(
                "`latest` has the bystander's row",
                format_args!("{n} is there {count} times"),
            );
        }
        Ok(())
    };
    let reads = olap.iter_mut().map(|session| shared.recorder.wait(Service::Latest, read(session)));
    join_all(reads).await.into_iter().all(|is_served| is_served)
}

/// Whoever fills the lock table costs others an error, until that session is ended. The time counts.
async fn insert(oltp: &mut Session, n: u32) -> Result<()> {
    loop {
        match oltp.run(&format!("INSERT INTO {TABLE} VALUES ({n})")).await {
            Err(error) if sqlstate(&error) == Some(&SqlState::OUT_OF_MEMORY) => {}
            outcome => return outcome.map(drop),
        }
        anyhow::ensure!(!oltp.shared.stop.is_cancelled(), "the lock table is still full");
    }
}

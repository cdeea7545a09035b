//! Writes a load with a task for each shard, so that more shards publish it sooner. See journal 394.

use std::sync::Arc;

use anyhow::{Context, Result};
use feed::{Diff, Part};
use lake::metrics::METRICS;
use lake::{RowWriter, TableWriter};
use node::memory::{Holder, Work};
use rows::{Batch, Changes, TableId};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::blame;
use crate::jobs::explain;
use crate::streams::Idle;

/// So many bytes of new rows make a load. Each task has files of its own, which would be small for less.
const LOAD_BYTES: usize = 32 << 20;

/// A job's tasks share its blame and its account of memory, and each beyond the first takes a turn.
pub struct Crew {
    pub table: TableId,
    pub holder: Arc<Holder>,
    pub turns: Idle,
}

impl Crew {
    pub async fn write(&self, diff: &mut Diff, writer: &mut TableWriter) -> Result<()> {
        let mut born_bytes = 0;
        while let Some(changes) = diff.next().await? {
            born_bytes += changes.born.bytes();
            writer.apply(changes).await?;
            if born_bytes >= LOAD_BYTES && diff.has_parts() && self.turns.take().is_some() {
                return self.write_in_parts(diff, writer).await;
            }
        }
        Ok(())
    }

    async fn write_in_parts(&self, diff: &mut Diff, writer: &mut TableWriter) -> Result<()> {
        let (mut parts, mut tasks, mut turns) = (diff.take_parts(), JoinSet::new(), Vec::new());
        let (ends, mut ended) = mpsc::channel(1);
        METRICS.written_parts.inc_by(parts.len() as u64);
        loop {
            while !parts.is_empty() {
                if tasks.len() > turns.len() {
                    let Some(turn) = self.turns.take() else { break };
                    turns.push(turn);
                }
                let helper = writer.helper().context("no row has been written")?;
                let work = write_part(parts.remove(0), helper, ends.clone());
                tasks.spawn(blame::on(self.table, Work::careful(self.holder.clone()).drive(work)));
            }
            tokio::select! {
                Some(changes) = ended.recv() => writer.apply(changes).await?,
                done = tasks.join_next() => {
                    let Some(done) = done else { break };
                    let (part, helper) = done.map_err(explain)??;
                    diff.rejoin(part);
                    writer.take_in(helper).await?;
                    turns.pop();
                }
            }
        }
        while let Ok(changes) = ended.try_recv() {
            writer.apply(changes).await?;
        }
        Ok(())
    }
}

/// Rows that have ended are in the table's older files, which only its own writer may change.
async fn write_part(
    mut part: Part,
    mut helper: RowWriter,
    ends: mpsc::Sender<Changes>,
) -> Result<(Part, RowWriter)> {
    while let Some(mut changes) = part.next().await? {
        let none = Batch::empty(changes.born.columns.clone());
        helper.write(std::mem::replace(&mut changes.born, none)).await?;
        if !changes.ended.is_empty() {
            ends.send(changes).await.ok().context("the job has ended")?;
        }
    }
    helper.close().await?;
    Ok((part, helper))
}

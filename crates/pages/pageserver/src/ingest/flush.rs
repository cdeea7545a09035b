//! Writes full memory tables as change layers.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::eviction;
use crate::health::Concern;
use crate::layer::LayerKind;
use crate::memtable::MemTable;
use crate::shard::Shard;

const FULL_DISK: &str =
    "ingest is waiting: its disk is full; make room there, or lower --pageserver-disk";
const FULL_DISK_PAUSE: Duration = Duration::from_millis(500);
const ROOM_POLL: Duration = Duration::from_millis(20);

pub fn run(shard: &Shard, tables: Receiver<Arc<MemTable>>, free_room: Receiver<()>) -> Result<()> {
    for table in tables {
        loop {
            wait_for_disk(shard);
            if shard.closing.is_cancelled() {
                return Ok(());
            }
            match node::disk::out_of_turn(|| flush(shard, &table)).context("cannot write a layer") {
                Err(error) if eviction::is_for_want_of_space(&error) => {
                    shard.health.report(Concern::FullDisk, FULL_DISK.into());
                    eviction::empty_caches(&shard.config, 0);
                    std::thread::sleep(FULL_DISK_PAUSE);
                }
                outcome => break outcome?,
            }
        }
        shard.health.clear(Concern::FullDisk);
        shard.end_table(&table);
        let _ = free_room.recv();
    }
    Ok(())
}

fn flush(shard: &Shard, table: &MemTable) -> Result<()> {
    let mut writer = shard.disk.create_layer()?;
    table.write_to(&mut writer)?;
    Ok(shard.add_layer(Arc::new(writer.finish(LayerKind::Changes, table.span())?))?)
}

fn wait_for_disk(shard: &Shard) {
    // With nothing to publish no room might ever come, since what the bucket has lost stays here.
    let is_full = || {
        let layers = shard.layers();
        eviction::is_backlog_too_large(shard, &layers)
            || layers.own_changes().next().is_some() && eviction::is_full_for_ingest(shard)
    };
    if is_full() {
        let problem =
            "ingest is waiting: layers that are not in the bucket yet have filled the disk";
        shard.health.report(Concern::Backlog, problem.into());
        while is_full() && !shard.closing.is_cancelled() {
            std::thread::sleep(ROOM_POLL);
        }
        shard.health.clear(Concern::Backlog);
    }
}

//! Writes full memory tables as change layers.

use std::sync::Arc;
use std::sync::mpsc::Receiver;

use anyhow::{Context, Result};

use crate::health::Concern;
use crate::layer::LayerKind;
use crate::memtable::MemTable;
use crate::shard::Shard;

pub fn run(shard: &Shard, tables: Receiver<Arc<MemTable>>, free_room: Receiver<()>) -> Result<()> {
    for table in tables {
        wait_for_disk(shard);
        if shard.closing.is_cancelled() {
            break;
        }
        flush(shard, &table).context("cannot write a layer")?;
        shard.end_table(&table);
        let _ = free_room.recv();
    }
    Ok(())
}

fn flush(shard: &Shard, table: &MemTable) -> Result<()> {
    let mut writer = shard.disk.create_layer()?;
    let contents = table.read();
    contents.write_to(&mut writer)?;
    Ok(shard.add_layer(Arc::new(writer.finish(LayerKind::Changes, contents.span())?))?)
}

fn wait_for_disk(shard: &Shard) {
    if shard.is_backlog_full(&shard.layers()) {
        let problem =
            "ingest is waiting: layers that are not in the bucket yet have filled the disk";
        shard.health.report(Concern::Backlog, problem.into());
        let room = shard.until_layers(|layers| !shard.is_backlog_full(layers));
        tokio::runtime::Handle::current().block_on(shard.closing.run_until_cancelled(room));
        shard.health.clear(Concern::Backlog);
    }
}

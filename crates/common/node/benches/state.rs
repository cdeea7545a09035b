//! What following the log costs, and what a snapshot and a boot cost once commit status has grown.

use std::hint::black_box;
use std::time::Instant;

use anyhow::{Context, Result};
use node::genesis::InitOptions;
use pgformat::boot::{BootState, Mode};
use pgformat::record::{Record, Rmgr};
use pgformat::wal::{Encoder, Scanner};

/// PostgreSQL's default `autovacuum_freeze_max_age`, and a vacuum that is far behind.
const TRANSACTION_COUNTS: [u32; 2] = [200_000_000, 1_000_000_000];
const WRITES_PER_TRANSACTION: u32 = 4;
const ONE_ABORT_IN: u32 = 100;
const XACT_ABORT: u8 = 0x20;

fn main() -> Result<()> {
    let genesis = node::genesis::create("admin", "secret", &InitOptions::default())?;
    let (cluster, log_end) = (genesis.cluster_id(), genesis.log_end());
    let bytes = Encoder::new(cluster, log_end).record(Rmgr::Transaction as u8, 0, &[0; 8]);
    let mut scanner = Scanner::new(cluster, log_end);
    let mut end = Record::parse(&scanner.next(&mut bytes.as_slice())?.context("no record")?)?;
    let mut write = end.clone();
    write.rmgr = Rmgr::Heap;

    for count in TRANSACTION_COUNTS {
        let mut boot_state = genesis.boot_state();
        let first = boot_state.state.next_xid().narrow();
        let started = Instant::now();
        for xid in first..first + count {
            (write.xid, end.xid) = (xid, xid);
            end.info = if rand::random_ratio(1, ONE_ABORT_IN) { XACT_ABORT } else { 0 };
            for _ in 0..WRITES_PER_TRANSACTION {
                black_box(boot_state.state.follow(black_box(&write))?);
            }
            black_box(boot_state.state.follow(black_box(&end))?);
        }
        let records = f64::from(count) * f64::from(WRITES_PER_TRANSACTION + 1);
        let rate = records / started.elapsed().as_secs_f64() / 1e6;
        let memory_bytes = boot_state.state.memory_bytes();
        println!("{count} transactions, {} MB: {rate:.0} million records/s", memory_bytes >> 20);

        let flat = vec![0x55u8; memory_bytes];
        timed("a plain copy, for comparison", || flat.clone());
        timed("snapshot", || boot_state.state.clone());
        let encoded = timed("encode", || boot_state.encode());
        println!("  encoded size: {} kB", encoded.len() >> 10);
        let decoded = timed("decode", || BootState::decode(&encoded))?;
        timed("boot files", || decoded.boot(Mode::Primary, 0));
    }
    Ok(())
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let started = Instant::now();
    let result = black_box(work());
    println!("  {what}: {:.2?}", started.elapsed());
    result
}

//! Redo against two oracles, both stock PostgreSQL.
//!
//! 1. With `wal_consistency_checking = all`, a record carries an image of each page as the primary
//!    had it. After every record, our page must equal that image.
//! 2. A second server replays the same log. Its files must equal our final pages. This covers
//!    what images cannot: the visibility map's implied changes, page LSNs, and all that
//!    PostgreSQL's own masks hide.
//!
//! On the way, no record may need what is blanked for a shard. And damaged copies of the records and pages must not make redo panic.
//!
//! Run with `--nocapture` to see how often each kind of record was exercised.

mod blanks;
mod coverage;
mod handmade;
mod mask;
mod replay;
mod stock;
mod vandal;

use std::thread;

use anyhow::{Context, Result};
use node::postgres::Postgres;
use pgformat::Version;
use pgformat::record::Record;

use crate::coverage::Coverage;
use crate::replay::Replay;
use crate::stock::Stock;
use crate::vandal::Vandal;

const LOGICAL: &str = "wal_level = logical";

/// A script in `workloads/`, and the settings that it adds to the server's.
const WORKLOADS: &[(&str, &str)] = &[
    ("heap", ""),
    ("visibility", ""),
    ("btree", ""),
    ("hash", ""),
    ("gin", ""),
    ("gist", ""),
    ("spgist", ""),
    ("brin", "wal_compression = zstd"),
    ("bloom", "wal_compression = off"),
    ("backup", "wal_compression = pglz"),
    ("hints", "wal_log_hints = on \n full_page_writes = on"),
    ("catalogs", LOGICAL),
    ("heap", LOGICAL),
];

#[test]
fn redo_equals_stock_postgresql_for_every_kind_of_record() -> Result<()> {
    check_all(Postgres::find()?.version())
}

#[test]
fn redo_equals_stock_postgresql_18() -> Result<()> {
    check_all(Version::V18)
}

fn check_all(version: Version) -> Result<()> {
    let coverage = thread::scope(|scope| {
        let runs = WORKLOADS.iter().map(|&(name, settings)| {
            scope.spawn(move || {
                check(version, name, settings).with_context(|| format!("workload {name}"))
            })
        });
        let runs: Vec<_> = runs.collect();
        runs.into_iter().map(|run| run.join().unwrap()).collect::<Result<Vec<_>>>()
    })?;
    let coverage: Coverage = coverage.into_iter().collect();
    println!("{}", coverage.table(version));
    assert_eq!(coverage.unexercised(version), [""; 0], "the workloads must log these too");
    Ok(())
}

fn check(version: Version, workload: &str, settings: &str) -> Result<Coverage> {
    let primary = Stock::create(version, settings)?;
    let follower = primary.copy()?;
    let mut replay = Replay::from_files(follower.relation_files()?)?;

    let log = primary.run(workload)?;
    let mut vandal = Vandal::default();
    log.for_each_record(|raw| {
        blanks::check(raw)?;
        vandal.redo_damaged_copies(raw, &replay);
        replay.redo_and_check(&Record::parse(raw)?)
    })?;

    // Before 18.7, PostgreSQL's own redo of a GiST delete sets a flag that the primary does not, and fails its own check.
    if workload == "gist"
        && version == Version::V18
        && Postgres::with_version(version)?.minor_version()? < 7
    {
        return Ok(replay.coverage);
    }
    follower.recover(&log)?;
    replay.compare_with_files(version, follower.relation_files()?)
}

//! Faults under load, with the history checked against the promises. `make chaos` runs more.
//!
//! Every seed that has ever failed is kept here. A change to the plan's draws changes what they mean.

use std::path::Path;

use chaos::clients::Load;
use chaos::faults::plan::{self, Fault};

async fn endure(seed: u64, episodes: impl Iterator<Item = (u32, Vec<Fault>)>) {
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    let load = Load { rate: (250 * cores).min(4000), writers: (2 * cores).clamp(8, 64) };
    let evidence = Path::new(env!("CARGO_TARGET_TMPDIR")).join("chaos");
    let (_, findings) = chaos::trial::run(seed, episodes, load, &evidence).await.unwrap();
    assert!(findings.is_empty(), "{findings}");
}

async fn replay(seed: u64, numbers: impl Iterator<Item = u32>) {
    endure(seed, numbers.map(|number| (number, plan::episode(seed, number)))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_fault_alone() {
    endure(2, (0..).zip(plan::tour(2))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn faults_at_random() {
    replay(1, 0..20).await
}

/// The layers outgrow the pageservers' disks while the store is slow. Scans once never finished.
#[tokio::test(flavor = "multi_thread")]
async fn seed_311() {
    replay(311, 0..13).await
}

/// Bits flip in a cached page that exists nowhere else. A client once got an internal error.
#[tokio::test(flavor = "multi_thread")]
async fn seeds_505_and_701() {
    replay(505, [12; 3].into_iter()).await;
    replay(701, 22..23).await;
}

/// A pageserver was once started while the one before it still held its port.
#[tokio::test(flavor = "multi_thread")]
async fn seed_112() {
    replay(112, 22..24).await
}

/// An old position is read while the store is down. That was once an internal error.
#[tokio::test(flavor = "multi_thread")]
async fn seed_312() {
    replay(312, 20..25).await
}

//! What is watched alike on every node: its state and positions as metrics, its disk, and when the
//! log grew.

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

use base::Lsn;
use prometheus::{IntGaugeVec, register_int_gauge_vec};
use serde::{Deserialize, Serialize};

use crate::{NodeConfig, Role, State, Status};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const DISK_INTERVAL: Duration = Duration::from_secs(1);
/// Two samples are kept apart by about this share of their age, so a year takes some 200.
const THINNING: u32 = 8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Disk {
    pub bytes: u64,
    pub free_bytes: u64,
}

/// How many milliseconds ago the commit position was first seen at each of some places, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline(Vec<(Lsn, u64)>);

impl Timeline {
    /// It errs on the short side.
    pub fn time_since_passing(&self, position: Lsn) -> Duration {
        let beyond = self.0.iter().find(|(commit, _)| *commit > position);
        Duration::from_millis(beyond.map_or(0, |(_, age_ms)| *age_ms))
    }
}

#[derive(Default)]
struct Samples(VecDeque<(Lsn, Instant)>);

impl Samples {
    fn add(&mut self, commit: Lsn, now: Instant) {
        if self.0.back().is_some_and(|(newest, _)| *newest >= commit) {
            return;
        }
        self.0.push_back((commit, now));
        let is_crowded = |index: &usize| {
            let (before, after) = (self.0[index - 1].1, self.0[index + 1].1);
            after - before < (now - after) / THINNING
        };
        if let Some(index) = (1..self.0.len() - 1).find(is_crowded) {
            self.0.remove(index);
        }
    }

    fn timeline(&self, now: Instant) -> Timeline {
        Timeline(self.0.iter().map(|(it, at)| (*it, (now - *at).as_millis() as u64)).collect())
    }
}

#[derive(Default)]
pub(crate) struct Vitals {
    samples: Mutex<Samples>,
    disk: Mutex<Option<Disk>>,
}

impl Vitals {
    pub fn start(config: &NodeConfig, status: impl Fn() -> Status + Send + 'static) -> Arc<Vitals> {
        let vitals = Arc::<Vitals>::default();
        crate::waits::start();
        tokio::spawn(vitals.clone().watch_disk(config.dir.clone()));
        if config.me().is_ok_and(|me| me.role == Role::Safekeeper) {
            tokio::spawn(vitals.clone().watch_log(status));
        }
        vitals
    }

    pub fn added_to(&self, status: Status) -> Status {
        let timeline = locked(&self.samples).timeline(Instant::now());
        let timeline = Some(timeline).filter(|timeline| !timeline.0.is_empty());
        Status { disk: *locked(&self.disk), timeline, ..crate::waits::added_to(status) }
    }

    async fn watch_log(self: Arc<Self>, status: impl Fn() -> Status) {
        loop {
            if let Some(commit) = status().commit {
                locked(&self.samples).add(commit, Instant::now());
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// In the background, since a disk that hangs must not keep the node from saying so.
    async fn watch_disk(self: Arc<Self>, dir: PathBuf) {
        loop {
            let dir = dir.clone();
            let disk = tokio::task::spawn_blocking(move || disk_of(&dir)).await;
            *locked(&self.disk) = disk.ok().flatten();
            tokio::time::sleep(DISK_INTERVAL).await;
        }
    }
}

fn locked<T>(mutex: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// The file system that a directory is on.
pub fn disk_of(dir: &Path) -> Option<Disk> {
    let found = dir.ancestors().find_map(|dir| nix::sys::statvfs::statvfs(dir).ok())?;
    let bytes = |blocks| blocks * found.fragment_size();
    Some(Disk { bytes: bytes(found.blocks()), free_bytes: bytes(found.blocks_available()) })
}

/// Puts a status into the metrics, for alerts that hold for every role.
pub(crate) fn export(status: &Status) {
    static GAUGES: LazyLock<[IntGaugeVec; 3]> = LazyLock::new(|| {
        [
            ("tidemark_state", "1 if the node is in that state", "state"),
            ("tidemark_position_bytes", "Positions in the log, as the node knows them", "position"),
            ("tidemark_disk_bytes", "The file system of the node's directory", "part"),
        ]
        .map(|(name, help, label)| {
            register_int_gauge_vec!(name, help, &[label]).expect("the names are unique")
        })
    });
    let [states, positions, disk] = &*GAUGES;
    for (name, holds) in [
        ("serving", status.is_serving()),
        ("leading", status.state == State::Leading),
        ("catching_up", status.state == State::CatchingUp),
        ("troubled", status.problem.is_some()),
    ] {
        states.with_label_values(&[name]).set(holds.into());
    }
    for (name, position) in [
        ("own", status.position()),
        ("commit", status.commit),
        ("archived", status.archived),
        ("columnar", status.columnar),
    ] {
        match position {
            Some(position) => positions.with_label_values(&[name]).set(position.0.cast_signed()),
            None => drop(positions.remove_label_values(&[name])),
        }
    }
    if let Some(Disk { bytes, free_bytes }) = status.disk {
        disk.with_label_values(&["all"]).set(bytes.cast_signed());
        disk.with_label_values(&["free"]).set(free_bytes.cast_signed());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_timeline_stays_short_and_nearly_right() {
        const TICKS: u32 = 50_000;
        let (start, mut samples) = (Instant::now(), Samples::default());
        for tick in 1..=TICKS {
            samples.add(Lsn(tick.into()), start + SAMPLE_INTERVAL * tick);
        }
        let timeline = samples.timeline(start + SAMPLE_INTERVAL * TICKS);
        assert!(timeline.0.len() < 150, "{}", timeline.0.len());
        for behind in [1, 10, 1000, 40_000] {
            let true_lag = SAMPLE_INTERVAL * (behind - 1);
            let lag = timeline.time_since_passing(Lsn((TICKS - behind).into()));
            assert!(true_lag * 7 / 8 <= lag && lag <= true_lag, "{lag:?} for {true_lag:?}");
        }
        assert_eq!(timeline.time_since_passing(Lsn(TICKS.into())), Duration::ZERO);
    }
}

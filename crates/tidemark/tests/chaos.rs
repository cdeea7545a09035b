//! Faults under load, with the history checked against the promises. `make chaos` runs more.
//!
//! The plans are in `crates/test/chaos/plans`. Each that has ever failed is kept there, under its seed.

use std::path::Path;

use chaos::clients::{Clients, Endpoints, Load};
use chaos::faults::plan::Plan;
use testkit::{Cluster, wait_until};

async fn replay(seed: u64) {
    let plan = format!("{}/../test/chaos/plans/{seed}.jsonl", env!("CARGO_MANIFEST_DIR"));
    let plan = Plan::load(plan.as_ref()).unwrap();
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    let load = Load { rate: (250 * cores).min(4000), writers: (2 * cores).clamp(8, 64) };
    let evidence = Path::new(env!("CARGO_TARGET_TMPDIR")).join("chaos");
    let (_, findings) = chaos::trial::run(&plan, None, load, &evidence).await.unwrap();
    assert!(findings.is_empty(), "{findings}");
}

/// After the hidden rollback, `latest` was once answered at an old position.
#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_fault_alone() {
    replay(2).await
}

#[tokio::test(flavor = "multi_thread")]
async fn faults_at_random() {
    replay(1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn all_safekeepers_disks_go_back() {
    replay(14).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_is_overtaken_in_a_failover() {
    replay(13).await
}

/// The layers outgrow the pageservers' disks while the store is slow. Scans once never finished.
#[tokio::test(flavor = "multi_thread")]
async fn seed_311() {
    replay(311).await
}

/// Bits flip in a cached page that exists nowhere else. A client once got an internal error.
#[tokio::test(flavor = "multi_thread")]
async fn seeds_505_and_701() {
    replay(505).await;
    replay(701).await;
}

/// A pageserver was once started while the one before it still held its port.
#[tokio::test(flavor = "multi_thread")]
async fn seed_112() {
    replay(112).await
}

/// An old position is read while the store is down. That was once an internal error.
#[tokio::test(flavor = "multi_thread")]
async fn seed_312() {
    replay(312).await
}

#[tokio::test]
async fn a_client_whose_login_is_refused_records_that() {
    let cluster = Cluster::start().await;
    let olap = vec![cluster.url_of("query-1").replacen('@', "wrong@", 1)];
    let endpoints = Endpoints { oltp: cluster.url(), primaries: vec![], olap, replicas: vec![] };
    let clients = Clients::start(endpoints, Load { rate: 10, writers: 1 }, 0).await.unwrap();
    wait_until("the refusal to be recorded", async || {
        let history = clients.shared.recorder.take();
        history.refusals().any(|refusal| refusal.sqlstate.as_deref() == Some("28P01"))
    })
    .await;
}

mod with_probes {
    use super::replay;

    #[tokio::test(flavor = "multi_thread")]
    async fn faults_that_last() {
        replay(372).await;
    }

    /// The hidden rollback at its worst: each pageserver as the only witness, with query nodes that
    /// were cut off, paused or killed.
    #[tokio::test(flavor = "multi_thread")]
    async fn a_rollback_with_one_witness() {
        replay(3).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn disks_that_are_full_fail_or_hang() {
        replay(4).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn clocks_that_jump_and_networks_that_lose() {
        replay(5).await;
    }

    /// The command is killed halfway, and other faults overlap. In the end no founder is left.
    #[tokio::test(flavor = "multi_thread")]
    async fn changes_of_the_safekeepers() {
        replay(8).await;
    }

    /// Each fault that may hit a read replica, and then failovers and a hidden rollback.
    #[tokio::test(flavor = "multi_thread")]
    async fn read_replicas() {
        replay(418).await;
    }

    /// From two to four to eight, and no node's file ever says so.
    #[tokio::test(flavor = "multi_thread")]
    async fn splits_of_the_shards() {
        replay(191).await;
    }

    /// The store returns flipped bits while a new shard warms up. The split once waited for good.
    #[tokio::test(flavor = "multi_thread")]
    async fn seed_19002() {
        replay(19002).await;
    }

    /// Pageservers once stopped for good in its fifth episode, as in seed 1103.
    #[tokio::test(flavor = "multi_thread")]
    async fn compaction_deletion_and_cold_starts() {
        replay(9).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn handovers_and_a_primarys_damaged_files() {
        replay(10).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn sessions_that_share_four_backends() {
        replay(11).await;
    }

    /// The same faults, at a shim that is compiled otherwise.
    #[tokio::test(flavor = "multi_thread")]
    async fn sessions_that_share_four_backends_on_postgresql_18() {
        replay(18).await;
    }

    /// Each alone, beside a bystander who must be served, and then two with nodes that die meanwhile.
    #[tokio::test(flavor = "multi_thread")]
    async fn large_jobs_and_hostile_clients() {
        replay(12).await;
    }

    /// On a small cache, the scenario once waited for a commit while no pageserver could give a page.
    #[tokio::test(flavor = "multi_thread")]
    async fn seeds_810200_and_903000() {
        replay(810200).await;
        replay(903000).await;
    }

    /// Bits flip in a query node's spilled tail. Analysts once got wrong sums.
    #[tokio::test(flavor = "multi_thread")]
    async fn seed_6() {
        replay(6).await;
    }

    /// A pageserver starts while the store returns flipped bits. It once stopped for good.
    #[tokio::test(flavor = "multi_thread")]
    async fn seed_1103() {
        replay(1103).await;
    }

    /// Large updates on a small disk and a slow store. Eviction once took a bystander's layers.
    #[tokio::test(flavor = "multi_thread")]
    async fn seed_840102() {
        replay(840102).await;
    }

    /// The leader hands over while its disk hangs. A backend once outlived its directory, and panicked.
    #[tokio::test(flavor = "multi_thread")]
    async fn seed_710301() {
        replay(710301).await;
    }
}

//! Replicas that are killed, paused, wiped, or left behind.

use node::State;
use pageclient::PageClient;
use pgformat::wal::{Encoder, segment_name};
use testkit::{Cluster, patiently, wait_until};

use crate::support::*;

#[tokio::test]
async fn reads_move_to_the_replica_that_answers() {
    let cluster = start(&[]).await;
    slow_down_store(&cluster).await;
    let mut load = Load::start(&cluster).await;
    for (victim, survivor) in [(REPLICAS[0], REPLICAS[1]), (REPLICAS[1], REPLICAS[0])] {
        let reads = async || metric(&cluster, survivor, "read_seconds_count").await;
        let before = reads().await;
        cluster.pause(victim).await;
        load.wait_for_progress(&cluster).await;
        audit(&cluster).await;
        assert!(reads().await > before);
        cluster.resume(victim).await;

        // It is the survivor that the primary now prefers.
        cluster.kill(survivor).await;
        load.wait_for_progress(&cluster).await;
        audit(&cluster).await;
        cluster.start_node(survivor).await;
        cluster.wait_for_state(survivor, State::Up).await;
    }
}

#[tokio::test]
async fn a_wiped_replica_rebuilds_before_it_answers() {
    let cluster = start(&[]).await;
    let mut load = Load::start(&cluster).await;
    let published = cluster.position().await;
    cluster.checkpoint().await;
    slow_down_store(&cluster).await;
    load.wait_for_progress(&cluster).await;
    let recent = cluster.position().await;

    let (uploader, follower) = roles(&cluster).await;
    cluster.wipe(uploader).await;
    cluster.start_node(uploader).await;
    let first_answer = patiently("an answer", client_of(&cluster, uploader).applied()).await;
    assert!(first_answer.unwrap() >= recent);
    assert_eq!(cluster.status_of(uploader).await.state, State::Up);
    for at in [published, recent] {
        Fingerprint::of(&cluster, follower, at)
            .await
            .assert_served_by(&cluster, uploader, at)
            .await;
    }
    load.wait_for_progress(&cluster).await;
}

#[tokio::test]
async fn both_replicas_are_wiped_after_the_log_was_trimmed() {
    let cluster = start(&[]).await;
    let first_segment = segment_name(cluster.position().await);
    write_megabytes(&cluster, 40).await;
    cluster.checkpoint().await;
    wait_until_trimmed(&cluster, &first_segment).await;
    slow_down_store(&cluster).await;

    let load = Load::start(&cluster).await;
    let at = cluster.position().await;
    let before = Fingerprint::of(&cluster, REPLICAS[0], at).await;
    for name in REPLICAS {
        cluster.wipe(name).await;
    }
    drop(load);
    for name in REPLICAS {
        cluster.start_node(name).await;
    }
    cluster.cold_failover().await;
    audit(&cluster).await;
    for name in REPLICAS {
        before.assert_served_by(&cluster, name, at).await;
    }
}

#[tokio::test]
async fn a_replica_that_was_down_while_the_log_was_trimmed_catches_up_from_the_store() {
    let cluster = start(&[]).await;
    let (uploader, follower) = roles(&cluster).await;
    let mut load = Load::start(&cluster).await;
    cluster.kill(follower).await;
    let needed_segment = segment_name(cluster.position().await);
    write_megabytes(&cluster, 50).await;
    cluster.checkpoint().await;
    wait_until_trimmed(&cluster, &needed_segment).await;

    slow_down_store(&cluster).await;
    cluster.start_node(follower).await;
    cluster.wait_for_state(follower, State::Up).await;
    assert_eq!(metric(&cluster, follower, "rebuilds_total").await, 1);
    load.wait_for_progress(&cluster).await;
    let at = cluster.position().await;
    Fingerprint::of(&cluster, uploader, at).await.assert_served_by(&cluster, follower, at).await;
}

pub async fn wait_until_trimmed(cluster: &Cluster, segment: &str) {
    let is_gone = |name: &str| !cluster.node_dir(name).join("wal").join(segment).exists();
    let safekeepers = ["safekeeper-1", "safekeeper-2", "safekeeper-3"];
    wait_until("the safekeepers to trim", async || safekeepers.into_iter().all(is_gone)).await
}

/// Kills land wherever the replica happens to be: flushing, merging, imaging or publishing.
#[tokio::test]
async fn replicas_agree_after_being_killed_again_and_again() {
    let cluster = start(&[]).await;
    cluster.tidemark(&["store-faults", "--latency", "0ms..100ms", "--errors", "10%"]).await;
    let mut load = Load::start(&cluster).await;
    let pages = PageClient::new(&cluster.config());
    let mut seen = Vec::new();
    for round in 0..8 {
        let (victim, survivor) = (REPLICAS[round % 2], REPLICAS[1 - round % 2]);
        let (pages, at) = (pages.clone(), cluster.position().await);
        tokio::spawn(async move { pages.checkpoint(at, round % 3 == 0).await });
        write_megabytes(&cluster, 1 + round as u32).await;
        cluster.kill(victim).await;
        cluster.psql("DELETE FROM filler WHERE ctid > '(40,0)'; VACUUM filler").await;
        seen.push((at, Fingerprint::of(&cluster, survivor, at).await));
        cluster.start_node(victim).await;
        load.wait_for_progress(&cluster).await;
    }
    cluster.checkpoint().await;
    audit(&cluster).await;
    for (at, fingerprint) in seen {
        for name in REPLICAS {
            fingerprint.assert_served_by(&cluster, name, at).await;
        }
    }
}

#[tokio::test]
async fn each_shard_holds_its_own_stripes() {
    let cluster = start(&["--shards", "3"]).await;
    let load = Load::start(&cluster).await;
    write_megabytes(&cluster, 70).await;
    drop(load);
    cluster.psql("CREATE DATABASE copy TEMPLATE template1 STRATEGY FILE_COPY").await;
    let contents = "SELECT sum(hashtext(value::text)) FROM filler";
    let (before, at) = (cluster.psql(contents).await, cluster.position().await);
    let pages = PageClient::new(&cluster.config());
    let fingerprint = Fingerprint::take(&pages, at).await.unwrap();
    cluster.tidemark(&["checkpoint", "--compact"]).await;

    let bucket = bucket_dir(&cluster).await;
    let changes = |dir: &str| files(&bucket.join(dir), "changes").into_values().sum::<u64>();
    let shares = ["pages/0", "pages/1", "pages/2"].map(changes);
    assert!(shares.iter().all(|bytes| *bytes > 0) && changes("pages") < 140 << 20, "{shares:?}");

    let config = cluster.config();
    for member in config.with_role(node::Role::Pageserver) {
        cluster.wipe(&member.name).await;
        cluster.start_node(&member.name).await;
    }
    cluster.cold_failover().await;
    audit(&cluster).await;
    assert_eq!(cluster.psql(contents).await, before);
    assert!(Fingerprint::take(&pages, at).await.unwrap() == fingerprint);
}

#[tokio::test]
async fn a_record_that_is_not_understood_stops_ingest() {
    const CUSTOM_RESOURCE_MANAGER: u8 = 200;

    let cluster = Cluster::start().await;
    for name in ["primary-1", "primary-2"] {
        cluster.stop_node(name).await;
    }
    let config = node::NodeConfig::load(&cluster.config_file("primary-1")).unwrap();
    let leader = patiently("a term", logclient::campaign(&config)).await.unwrap();
    let understood = leader.inherited().end;
    let mut encoder = Encoder::new(config.cluster.id, leader.inherited());
    leader.append(encoder.record(CUSTOM_RESOURCE_MANAGER, 0, b"unheard of").into());
    leader.append(encoder.noop(b"never reached").into());

    for name in REPLICAS {
        let problem =
            async || cluster.status_of(name).await.problem.filter(|it| it.contains("ingest"));
        let problem = testkit::wait_for("ingest to stop", problem).await;
        assert!(problem.contains(&format!("stopped at {understood}")), "{problem}");
        assert!(problem.contains("resource manager 200"), "{problem}");
        assert!(cluster.log(name).contains(&problem));
        assert_eq!(client_of(&cluster, name).applied().await, Ok(understood));
    }
}

#[tokio::test]
async fn a_new_replica_copies_its_peers_layers_but_not_their_damage() {
    let cluster = start(&[]).await;
    cluster.compact().await;
    let ((warm, new), at) = (roles(&cluster).await, cluster.position().await);
    let pages = Fingerprint::of(&cluster, warm, at).await;
    let renew = async || {
        cluster.wipe(new).await;
        cluster.start_node(new).await;
        cluster.wait_for_state(new, node::State::Up).await;
        pages.assert_served_by(&cluster, new, at).await;
        assert_eq!(metric(&cluster, new, "damaged_layers_total").await, 0);
        metric(&cluster, new, "rebuilt_pages_total").await
    };
    assert_eq!(renew().await, 0);
    assert!(metric(&cluster, new, "layers_from_peers_total").await > 0);

    for path in files(&cluster.node_dir(warm), "images-").keys() {
        let file = std::fs::File::options().write(true).open(path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, b"damage", 0).unwrap();
    }
    assert!(renew().await > 0);
}

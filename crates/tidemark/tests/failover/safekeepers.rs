//! The safekeepers are changed under load, and nothing is lost or stale whatever dies meanwhile.

use std::fs;
use std::process::Stdio;

use node::{Member, NodeConfig};
use testkit::{Cluster, Ports, wait_until};
use tokio::process::Command;

use crate::survives;

/// As `1 2 3:leaving 4:joining`.
async fn members(cluster: &Cluster, options: &[&str]) -> String {
    let list = cluster.tidemark(&[&["safekeepers", "list", "--json"], options].concat()).await;
    let list: serde_json::Value = serde_json::from_str(&list).unwrap();
    let members = list["members"].as_array().unwrap().iter();
    let members = members.map(|it| format!("{}:{}", it["name"], it["duty"]).replace('"', ""));
    members.collect::<Vec<_>>().join(" ").replace("safekeeper-", "").replace(":voting", "")
}

async fn change(cluster: &Cluster, arguments: &[&str]) {
    cluster.tidemark(&[&["safekeepers"], arguments].concat()).await;
}

#[tokio::test]
async fn a_dead_member_is_replaced_and_three_grow_to_five_and_shrink() {
    survives(&[], async |cluster, load| {
        cluster.wipe("safekeeper-2").await;
        for _again in 0..2 {
            change(cluster, &["replace", "safekeeper-2"]).await;
            assert_eq!(members(cluster, &[]).await, "1 3 4");
        }
        cluster.kill("safekeeper-1").await;
        load.wait_for_fresh_read(cluster).await;
        cluster.start_node("safekeeper-1").await;

        change(cluster, &["resize", "5"]).await;
        assert_eq!(members(cluster, &[]).await, "1 3 4 5 6");
        cluster.kill("safekeeper-3").await;
        cluster.kill("safekeeper-4").await;
        load.wait_for_fresh_read(cluster).await;
        change(cluster, &["resize", "3"]).await;
        assert_eq!(members(cluster, &[]).await, "1 5 6");

        cluster.down().await;
        cluster.up(&[]).await;
        load.wait_for_fresh_read(cluster).await;
    })
    .await;
}

#[tokio::test]
async fn nodes_that_slept_through_the_change_of_every_member_find_the_new_ones() {
    survives(&[], async |cluster, load| {
        let old_config = cluster.dir().join("old.toml");
        fs::copy(cluster.config_file("gateway-1"), &old_config).unwrap();
        let leader = cluster.leader().await;
        let standby = if leader.name == "primary-1" { "primary-2" } else { "primary-1" };
        let sleepers = [standby, "pageserver-2", "query-1"];
        for name in sleepers {
            cluster.pause(name).await;
        }
        for name in ["safekeeper-1", "safekeeper-2", "safekeeper-3"] {
            change(cluster, &["replace", name]).await;
        }
        load.wait_for_more_commits().await;

        cluster.kill(&leader.name).await;
        cluster.kill("pageserver-1").await;
        for name in sleepers {
            cluster.resume(name).await;
        }
        load.wait_for_fresh_read(cluster).await;
        assert_eq!(members(cluster, &["--config", old_config.to_str().unwrap()]).await, "4 5 6");
    })
    .await;
}

/// As on real machines: a configuration file, an address, and no help from `up`.
#[tokio::test]
async fn a_change_outlives_its_command_and_the_primary() {
    survives(&[], async |cluster, load| {
        let (ports, file) = (Ports::reserve(), cluster.dir().join("far.toml"));
        let mut config = NodeConfig::load(&cluster.config_file("safekeeper-1")).unwrap();
        (config.name, config.dir) = ("far".to_owned(), cluster.node_dir("far"));
        let [address, admin_address] = [0, 1].map(|n| format!("127.0.0.1:{}", ports.base + n));
        let seat = format!("far={address}");
        config.cluster.members.push(Member::safekeeper("far", &address, &admin_address));
        let old_config = cluster.config_file("gateway-1");
        let replace = [
            "safekeepers",
            "replace",
            "safekeeper-3",
            "--with",
            &seat,
            "--config",
            old_config.to_str().unwrap(),
        ];
        let refusal = cluster.try_tidemark(&replace).await.unwrap_err();
        assert!(refusal.contains("start far before it is added"), "{refusal}");

        // It cannot catch up while it reaches no peer, so the change stands still.
        let mut cut_off = config.clone();
        for peer in cut_off.cluster.members.iter_mut().filter(|it| it.name != "far") {
            peer.address = "127.0.0.1:1".to_owned();
        }
        let start = async |config: &NodeConfig| {
            fs::write(&file, toml::to_string(config).unwrap()).unwrap();
            let mut far = Command::new(Cluster::binary());
            far.args(["safekeeper", "--config"]).arg(&file).stderr(Stdio::null());
            let far = far.kill_on_drop(true).spawn().unwrap();
            let me = config.me().unwrap();
            let status =
                async || node::admin::status_of(&config.cluster, me, testkit::PATIENCE).await;
            wait_until("it answers", async || status().await.is_ok()).await;
            far
        };
        let mut far = start(&cut_off).await;
        let mut command = cluster.command(&replace).stderr(Stdio::null()).spawn().unwrap();
        let is_at = async |expected| members(cluster, &[]).await == expected;
        let halfway = "1 2 3:leaving far:joining";
        wait_until("the change has begun", async || is_at(halfway).await).await;
        load.wait_for_more_commits().await;
        command.kill().await.unwrap();
        cluster.failover().await;
        load.wait_for_fresh_read(cluster).await;
        assert!(is_at(halfway).await);

        far.kill().await.unwrap();
        let _far = start(&config).await;
        wait_until("the change has ended", async || is_at("1 2 far").await).await;
        cluster.tidemark(&replace).await;
        assert!(cluster.status().await.node("far").flushed.is_some());
        let is_told = async || {
            cluster
                .status_of("safekeeper-3")
                .await
                .problem
                .is_some_and(|it| it.contains("not a member"))
        };
        wait_until("the old one knows", is_told).await;
        cluster.kill("safekeeper-1").await;
        load.wait_for_fresh_read(cluster).await;
        cluster.start_node("safekeeper-1").await;
    })
    .await;
}

/// As after a restore by an older file, which leaves a safekeeper in the others' files.
#[tokio::test]
async fn the_status_counts_no_safekeeper_without_a_vote_though_it_is_down() {
    let cluster = Cluster::start_with(&["--query-nodes", "0"]).await;
    cluster.stop_node("safekeeper-2").await;
    let mut config = cluster.config();
    config.members.push(Member::safekeeper("safekeeper-4", "127.0.0.1:1", "127.0.0.1:2"));
    fs::write(cluster.dir().join("cluster.toml"), toml::to_string(&config).unwrap()).unwrap();
    wait_until("the status to say that commits go on", async || {
        let status = cluster.command(&["status", "--json"]).output().await.unwrap().stdout;
        String::from_utf8_lossy(&status).contains("After one more failure, nothing can be")
    })
    .await;
}

#[tokio::test]
async fn a_removed_members_name_is_not_used_again_once_its_log_file_is_gone() {
    let cluster = Cluster::start().await;
    change(&cluster, &["replace", "safekeeper-1"]).await;
    fs::remove_file(cluster.dir().join("logs/safekeeper-1.log")).unwrap();
    testkit::patiently("a replacement", change(&cluster, &["replace", "safekeeper-2"])).await;
    assert_eq!(members(&cluster, &[]).await, "3 4 5");
}

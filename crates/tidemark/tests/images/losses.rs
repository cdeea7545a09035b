//! Objects of an image that the bucket has lost or damaged.

use std::path::{Path, PathBuf};
use std::time::Duration;

use testkit::{Cluster, wait_until};

use crate::support::*;

/// An image is made again for as long as the layers beneath it are retained.
const FORGETFUL: [&str; 6] = ["--retention", "2s", "--lake-grace", "1s", "--cut-interval", "100ms"];

fn flip_a_bit(path: &Path) {
    let mut bytes = std::fs::read(path).unwrap();
    let early = bytes.len() / 8;
    bytes[early] ^= 4;
    std::fs::write(path, bytes).unwrap();
}

fn remove(path: &Path) {
    std::fs::remove_file(path).unwrap();
}

fn cut_short(path: &Path) {
    std::fs::File::options().write(true).open(path).unwrap().set_len(10).unwrap();
}

/// Makes a table for each way in which each kind of object can be lost. Gives each table's name and
/// summary, with the object, which is then lost.
async fn lose_objects(
    cluster: &Cluster,
    stopped: &[String],
    is_for_good: bool,
) -> Vec<(String, String, PathBuf)> {
    let harms: [fn(&Path); 3] = [flip_a_bit, remove, cut_short];
    let cases = || harms.iter().flat_map(|harm| [(harm, false), (harm, true)]).zip(0..);
    for (_, number) in cases() {
        cluster.psql(&noise(&format!("t{number}"), 500)).await;
    }
    match is_for_good {
        true => cluster.compact_until_expired().await,
        false => cluster.compact().await,
    }
    let mut victims = Vec::new();
    for ((_, is_skeleton), number) in cases() {
        let table = format!("t{number}");
        let mut key = files(cluster, &table).await[0].contents.key.to_string();
        if is_skeleton {
            key = key.replace("/data/", "/skeletons/").replace(".parquet", ".skeleton");
        }
        let rows = cluster.psql(&summary(&table)).await;
        victims.push((table, rows, object(cluster, &key).await));
    }
    for name in stopped {
        cluster.wipe(name).await;
    }
    cases().zip(&victims).for_each(|(((harm, _), _), (.., path))| harm(path));
    for name in stopped {
        cluster.start_node(name).await;
    }
    cluster.wait_until_whole().await;
    victims
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_replica_that_has_the_pages_the_error_names_the_object() {
    let cluster = Cluster::start_with(&FORGETFUL).await;
    cluster.psql(&noise("spared", 500)).await;
    let spared = cluster.psql(&summary("spared")).await;
    let victims = lose_objects(&cluster, &pageservers(&cluster), true).await;
    cluster.cold_failover().await;

    let client = cluster.connect().await;
    for (table, _, path) in victims {
        let error = client.simple_query(&summary(&table)).await.expect_err("its rows are lost");
        let (error, name) = (format!("{error:?}"), path.file_name().unwrap().to_str().unwrap());
        assert!(error.contains(name), "{name} is not named by {error}");
    }
    assert_eq!(cluster.psql(&summary("spared")).await, spared);
    cluster.psql("DELETE FROM spared WHERE id = 1").await;
    cluster.checkpoint().await;
}

/// The layers beneath the images are still retained.
#[tokio::test(flavor = "multi_thread")]
async fn with_no_replica_that_has_the_pages_a_young_image_is_made_again_or_named() {
    let cluster = Cluster::start().await;
    cluster.psql(&noise("spared", 500)).await;
    let spared = cluster.psql(&summary("spared")).await;
    let victims = lose_objects(&cluster, &pageservers(&cluster), false).await;
    cluster.cold_failover().await;

    let client = cluster.connect().await;
    for (table, rows, path) in victims {
        match client.simple_query(&summary(&table)).await {
            Ok(_) => assert_eq!(cluster.psql(&summary(&table)).await, rows),
            Err(error) => {
                let (error, name) = (format!("{error:?}"), path.file_name().unwrap());
                assert!(error.contains(name.to_str().unwrap()), "{name:?} is not named by {error}");
            }
        }
    }
    assert_eq!(cluster.psql(&summary("spared")).await, spared);
    cluster.psql("DELETE FROM spared WHERE id = 1").await;
    cluster.checkpoint().await;
}

/// All is then right from the bucket alone, for PostgreSQL and for analysts.
async fn is_mended_though_forgotten_by(forgetful: &[&str]) {
    let cluster = Cluster::start_with(&OFTEN).await;
    let forgetful: Vec<_> = forgetful.iter().map(|name| name.to_string()).collect();
    let victims = lose_objects(&cluster, &forgetful, false).await;
    for (table, _, path) in &victims {
        let name = path.file_stem().unwrap().to_str().unwrap();
        let is_replaced = async || {
            cluster.checkpoint().await;
            files(&cluster, table)
                .await
                .iter()
                .all(|it| it.is_image && !it.contents.key.contains(name))
        };
        wait_until(&format!("{table} to be imaged again"), is_replaced).await;
    }

    forget(&cluster, &[pageservers(&cluster), vec!["query-1".into()]].concat()).await;
    cluster.cold_failover().await;
    for (table, rows, _) in victims {
        assert_eq!(cluster.psql(&summary(&table)).await, rows);
        assert_eq!(cluster.olap(&summary(&table)).await, rows);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_image_is_written_again_though_nobody_needs_it_yet() {
    is_mended_though_forgotten_by(&[]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_image_is_written_again_from_the_first_replicas_pages() {
    is_mended_though_forgotten_by(&["pageserver-2"]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_image_is_written_again_from_the_second_replicas_pages() {
    is_mended_though_forgotten_by(&["pageserver-1"]).await
}

/// The second replica first hears of the image when it is lost already, and has the last copy of its pages.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_keeps_its_pages_when_it_is_offered_a_lost_image() {
    let cluster = Cluster::start_with(&OFTEN).await;
    cluster.psql(&noise("t", 500)).await;
    let (rows, position) = (cluster.psql(&summary("t")).await, cluster.position().await);
    let has_rows = async || cluster.status_of("pageserver-2").await.consumed >= Some(position);
    wait_until("the replica to have the pages", has_rows).await;
    cluster.pause("pageserver-2").await;
    cluster.compact().await;
    let lost = files(&cluster, "t").await.remove(0).contents.key;
    // The uploader's next image stays out of the manifest, so the replica is offered the lost one.
    cluster.hold_transcoder_of("pageserver-1", "image-uploaded");
    remove(&object(&cluster, &lost).await);
    cluster.resume("pageserver-2").await;
    let has_tried = async || {
        let status = cluster.status_of("pageserver-2").await;
        status.lost_objects.iter().any(|key| **key == *lost)
    };
    wait_until("the replica to miss the image", has_tried).await;
    cluster.held_transcoder().await;
    forget(&cluster, &["pageserver-1".into()]).await;

    let is_replaced = async || {
        cluster.checkpoint().await;
        files(&cluster, "t").await.iter().all(|it| it.is_image && it.contents.key != lost)
    };
    wait_until("the table to be imaged again", is_replaced).await;
    forget(&cluster, &[pageservers(&cluster), vec!["query-1".into()]].concat()).await;
    cluster.cold_failover().await;
    assert_eq!(cluster.psql(&summary("t")).await, rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_are_in_no_image_yet_are_written_again_when_an_analyst_misses_them() {
    let cluster = Cluster::start_with(&OFTEN).await;
    cluster.psql(&noise("t", 500)).await;
    cluster.checkpoint().await;
    let lost = files(&cluster, "t").await.remove(0).contents.key;
    remove(&object(&cluster, &lost).await);
    forget(&cluster, &[pageservers(&cluster), vec!["query-1".into()]].concat()).await;

    let (rows, analyst) = (cluster.psql(&summary("t")).await, cluster.connect_olap().await);
    let is_answered = async || match analyst.simple_query(&summary("t")).await {
        Ok(_) => true,
        Err(error) => {
            assert!(format!("{error:?}").contains(&*lost), "{error:?}");
            cluster.checkpoint().await;
            false
        }
    };
    wait_until("analysts to recover", is_answered).await;
    assert_eq!(cluster.olap(&summary("t")).await, rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_deletion_vector_is_mended_while_its_table_keeps_changing() {
    lost_vector_is_mended(false, "UPDATE t SET version = version WHERE id = 1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_images_lost_deletion_vector_is_mended_though_its_table_is_left_alone() {
    lost_vector_is_mended(true, "SELECT 1").await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_image_replaces_a_lost_file_without_waiting_for_the_next_cut() {
    lost_file_is_mended_between_cuts(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_is_written_anew_for_a_lost_file_without_waiting_for_the_next_cut() {
    lost_file_is_mended_between_cuts(true).await
}

/// Many busy tables make cuts rare too. A publisher that has no copy cannot end a row of the file.
async fn lost_file_is_mended_between_cuts(publisher_lacks_it: bool) {
    let cluster = Cluster::start_with(&["--cut-interval", "1h"]).await;
    cluster.psql(&noise("t", 500)).await;
    cluster.checkpoint().await;
    remove(&object(&cluster, &files(&cluster, "t").await[0].contents.key).await);
    cluster.psql("UPDATE t SET version = 1 WHERE id <= 5").await;
    let mut forgetful = vec!["query-1".into()];
    if publisher_lacks_it {
        forgetful.extend(pageservers(&cluster));
    }
    forget(&cluster, &forgetful).await;

    let analyst = cluster.connect_olap().await;
    let is_answered = async || analyst.simple_query(&summary("t")).await.is_ok();
    wait_until("analysts to recover", is_answered).await;
    assert_eq!(cluster.olap(&summary("t")).await, cluster.psql(&summary("t")).await);
}

/// Its cut has been published without it by the time that it meets the loss.
#[tokio::test(flavor = "multi_thread")]
async fn a_slow_table_is_written_anew_for_a_lost_file_without_waiting_for_the_next_cut() {
    let options = ["--cut-interval", "1h", "--replicas", "1", "--query-nodes", "0"];
    let cluster = Cluster::start_with(&options).await;
    cluster.psql(&noise("t", 500)).await;
    cluster.checkpoint().await;
    let lost = files(&cluster, "t").await.remove(0).contents.key;
    remove(&object(&cluster, &lost).await);
    cluster.psql("UPDATE t SET version = 1 WHERE id <= 5").await;
    let (oid, updated) =
        (cluster.psql("SELECT 't'::regclass::oid").await, cluster.position().await);

    let name = &pageservers(&cluster)[0];
    cluster.wipe(name).await;
    std::fs::create_dir(cluster.node_dir(name)).unwrap();
    cluster.hold_transcoder_of(name, "");
    cluster.start_node(name).await;
    let has_update = async || cluster.status_of(name).await.consumed >= Some(updated);
    wait_until("the replica to have the update", has_update).await;
    cluster.held_transcoder().await;
    cluster.hold_transcoder_of(name, &oid);
    let is_held_back = async || !cluster.status_of(name).await.held_back.is_empty();
    wait_until("a cut without the table", is_held_back).await;
    cluster.release_transcoder();
    let is_replaced = async || files(&cluster, "t").await.iter().all(|it| it.contents.key != lost);
    wait_until("the table to be written anew", is_replaced).await;
}

/// The runbook lets the directories be emptied once `verify` has passed.
#[tokio::test(flavor = "multi_thread")]
async fn verify_fails_for_a_file_of_the_cut_that_only_caches_have() {
    let cluster = Cluster::start_with(&["--cut-interval", "1h"]).await;
    cluster.psql(&noise("t", 500)).await;
    cluster.compact().await;
    for is_vector in [true, false] {
        cluster.psql("UPDATE t SET version = version + 1 WHERE id <= 5").await;
        cluster.checkpoint().await;
        cluster.verify().await;
        let extent = |file: lake::DataFile| match is_vector {
            true => file.deleted.map(|vector| vector.blob.extent),
            false => (!file.is_image).then_some(file.contents),
        };
        let key = files(&cluster, "t").await.into_iter().find_map(extent).unwrap().key;
        remove(&object(&cluster, &key).await);
        let error = cluster.try_tidemark(&["verify"]).await.expect_err("an object is lost");
        assert!(error.contains(&*key), "{error}");
        cluster.compact().await;
        cluster.verify().await;
    }
}

/// `meanwhile` is repeated all the time.
async fn lost_vector_is_mended(is_imaged: bool, meanwhile: &str) {
    let cluster = Cluster::start_with(&["--cut-interval", "1s"]).await;
    cluster.psql(&noise("t", 500)).await;
    match is_imaged {
        true => cluster.compact().await,
        false => cluster.checkpoint().await,
    }
    cluster.psql("UPDATE t SET version = 1 WHERE id <= 5").await;
    cluster.checkpoint().await;
    let vector = files(&cluster, "t").await.into_iter().find_map(|it| it.deleted).unwrap();
    remove(&object(&cluster, &vector.blob.extent.key).await);
    let rows = cluster.psql(&summary("t")).await;

    let writer = cluster.connect().await;
    let keep_writing = async {
        loop {
            writer.batch_execute(meanwhile).await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let mending = async {
        forget(&cluster, &[pageservers(&cluster), vec!["query-1".into()]].concat()).await;
        let analyst = cluster.connect_olap().await;
        let is_answered = async || analyst.simple_query(&summary("t")).await.is_ok();
        wait_until("analysts to recover", is_answered).await
    };
    tokio::select! {
        () = mending => {}
        () = keep_writing => {}
    }
    assert_eq!(cluster.olap(&summary("t")).await, rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_to_pages_that_are_lost_holds_back_only_their_table() {
    let cluster = Cluster::start_with(&FORGETFUL).await;
    cluster.psql(&[noise("lost", 500), noise("spared", 500)].concat()).await;
    cluster.compact_until_expired().await;
    let key = files(&cluster, "lost").await[0].contents.key.to_string();
    let skeleton = key.replace("/data/", "/skeletons/").replace(".parquet", ".skeleton");
    for name in pageservers(&cluster) {
        cluster.wipe(&name).await;
    }
    remove(&object(&cluster, &skeleton).await);
    forget(&cluster, &pageservers(&cluster)).await;

    // The primary still has the page.
    cluster.psql("UPDATE lost SET version = 1 WHERE id = 1; DELETE FROM spared WHERE id = 1").await;
    assert_eq!(cluster.olap("SELECT count(*) FROM spared").await, "499");
    let why = cluster.try_tidemark(&["checkpoint"]).await.unwrap_err();
    assert!(why.contains("postgres.public.lost is published only as of"), "{why}");
    assert!(
        cluster
            .tidemark(&["status"])
            .await
            .contains("postgres.public.lost is published only as of")
    );
    cluster.psql("TRUNCATE lost").await;
    assert_eq!(cluster.olap("SELECT count(*) FROM lost").await, "0");
    let is_back = async || !cluster.tidemark(&["status"]).await.contains("Held back");
    wait_until("the table to be published again", is_back).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_position_whose_cut_has_a_lost_file_is_read_from_the_pages() {
    let cluster = Cluster::start_with(&OFTEN).await;
    cluster.psql(&noise("t", 500)).await;
    cluster.checkpoint().await;
    cluster.psql("DELETE FROM t WHERE id = 1").await;
    let (rows, then) = (cluster.psql(&summary("t")).await, cluster.position().await);
    cluster.checkpoint().await;
    let lost = files(&cluster, "t").await.remove(0).contents.key;
    cluster.psql("TRUNCATE t").await;
    cluster.checkpoint().await;
    remove(&object(&cluster, &lost).await);
    forget(&cluster, &["query-1".into()]).await;

    // The first statement may be the one that finds it lost.
    let query = format!("SET tidemark.read_at = '{then}'; {}", summary("t"));
    if let Err(error) = cluster.connect_olap().await.simple_query(&query).await {
        assert!(format!("{error:?}").contains(&*lost), "{error:?}");
    }
    assert_eq!(cluster.olap_at(then, &summary("t")).await, rows);
}

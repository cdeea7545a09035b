//! Images enter cuts and small files are merged, and no row is lost, doubled or changed by it.

use lake::{Cut, DataFile};
use rows::{Batch, Changes, Table};
use testkit::{Cluster, wait_until};

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_crash_at_each_step_loses_nothing() {
    let cluster = Cluster::start_with(&[OFTEN, ["--store-latency", "10ms..50ms"]].concat()).await;
    cluster.psql(&noise("t", 3000)).await;
    let mut past = Vec::new();
    let steps = ["image-uploaded", "image-entering", "published"];
    for (round, (step, loses_disk)) in
        steps.iter().flat_map(|it| [(it, false), (it, true)]).enumerate()
    {
        let change = format!(
            "UPDATE t SET version = version + 1 WHERE id % 7 = {round};
             DELETE FROM t WHERE id % 101 = {round}; VACUUM t"
        );
        cluster.psql(&change).await;
        let (position, rows) = (cluster.position().await, cluster.psql(&summary("t")).await);
        past.push((position, rows.clone()));
        cluster.checkpoint().await;
        let (analyst, row_store) =
            (cluster.connect_olap_at(position).await, cluster.rows_at(position).await);
        analyst.batch_execute("BEGIN; SELECT count(*) FROM t").await.unwrap();

        // Cuts that no image enters must get past the hold.
        let first = if *step == "published" { "image-entering" } else { step };
        pageservers(&cluster).iter().for_each(|name| cluster.hold_transcoder_of(name, first));
        let crash = async {
            let victim = cluster.held_transcoder().await;
            // Rows end while the image is on its way.
            cluster.psql(&format!("DELETE FROM t WHERE id % 103 = {round}")).await;
            if first != *step {
                let cuts = async || cluster.metric(&victim, "tidemark_lake_cuts_total").await;
                let before = cuts().await;
                cluster.hold_transcoder_of(&victim, step);
                wait_until("the image's cut", async || cuts().await > before).await;
            }
            if loses_disk {
                cluster.wipe(&victim).await
            } else {
                cluster.kill(&victim).await
            }
            cluster.release_transcoder();
            cluster.start_node(&victim).await;
        };
        let read_the_past = async {
            for (position, rows) in &past {
                assert_eq!(cluster.olap_at(*position, &summary("t")).await, *rows);
            }
        };
        tokio::join!(cluster.compact(), crash, read_the_past);
        cluster.wait_until_whole().await;

        let count = analyst.query_one("SELECT count(*) FROM t", &[]).await.unwrap();
        assert!(rows.starts_with(&format!("{}|", count.get::<_, i64>(0))));
        assert_eq!(row_store.psql(&summary("t")).await, rows);
        assert_eq!(cluster.olap(&summary("t")).await, cluster.psql(&summary("t")).await);
    }

    cluster.compact().await;
    assert_is_tidy(&cluster, "t").await;
    forget(&cluster, &[pageservers(&cluster), vec!["query-1".into()]].concat()).await;
    for (position, rows) in past {
        assert_eq!(cluster.olap_at(position, &summary("t")).await, rows);
        assert_eq!(cluster.rows_at(position).await.psql(&summary("t")).await, rows);
    }
    cluster.assert_no_image_was_refused();
}

#[tokio::test(flavor = "multi_thread")]
async fn hot_rows_leave_few_files_and_few_deleted_rows_without_anyone_asking() {
    let cluster = Cluster::start_with(&[OFTEN, ["--retention", "4s"]].concat()).await;
    cluster.psql("CREATE TABLE hot AS SELECT n, 0 AS count FROM generate_series(1, 20000) n").await;
    let (client, mut round) = (cluster.connect().await, 0);
    let mut was_tidied = async || {
        // A few rows change all the time, and each round leaves some in a file of their own.
        round += 1;
        let update =
            format!("UPDATE hot SET count = count + 1 WHERE n < 10 OR n % 500 = {round} % 500");
        client.batch_execute(&update).await.unwrap();
        cluster.wait_for_cut(cluster.position().await).await;
        let files = files(&cluster, "hot").await;
        assert!(files.len() < 40, "{} files", files.len());
        let count = async |what| total(&cluster, &format!("lake_{what}_total")).await;
        count("entered_images").await >= 2 && count("merged_files").await > 0
    };
    wait_until("images to enter, and files to be merged", &mut was_tidied).await;
    let is_one_file = async || {
        let files = files(&cluster, "hot").await;
        matches!(&files[..], [DataFile { is_image: true, deleted: None, .. }])
    };
    wait_until("the table to come to rest", is_one_file).await;
    cluster.verify().await;
    cluster.assert_no_image_was_refused();
}

/// The cut that takes a slow job begins the table's next, and does not wait for that.
#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_was_slow_to_publish_is_imaged_too() {
    let options = ["--cut-interval", "1h", "--replicas", "1", "--query-nodes", "0"];
    let cluster = Cluster::start_with(&options).await;
    let name = &pageservers(&cluster)[0];
    cluster.psql(&noise("t", 500)).await;
    cluster.checkpoint().await;
    cluster.hold_tables(&["t"]).await;
    cluster.psql("UPDATE t SET version = 1 WHERE id <= 5").await;
    let be_slow = async {
        let is_held_back = async || !cluster.status_of(name).await.held_back.is_empty();
        wait_until("a cut without the table", is_held_back).await;
        cluster.psql("UPDATE t SET version = 2 WHERE id <= 5").await;
        let updated = cluster.position().await;
        let has_update = async || cluster.status_of(name).await.consumed >= Some(updated);
        wait_until("the replica to have the update", has_update).await;
        cluster.release_transcoder();
    };
    tokio::join!(cluster.compact(), be_slow);
    let files = files(&cluster, "t").await;
    assert!(files.iter().any(|file| file.is_image), "none of {} files is an image", files.len());
    cluster.assert_no_image_was_refused();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_image_that_differs_from_the_lake_is_not_published() {
    let with_first_value = |changes: &Changes, row| {
        let addresses = changes.born.addresses.slice(row, 1);
        Changes { born: Batch { addresses, ..changes.born.slice(0, 1) }, ..changes.clone() }
    };
    spoil_and_mend(100, |_, all| {
        (0..all.born.len()).map(|it| with_first_value(&all, it)).collect()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_whose_rows_the_lake_lacks_is_written_anew() {
    spoil_and_mend(0, |_, _| Vec::new()).await;
}

async fn spoil_and_mend(rows_in_lake: u32, falsify: impl Fn(&Table, Changes) -> Vec<Changes>) {
    let cluster = Cluster::start_with(&OFTEN).await;
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 100) AS n").await;
    cluster.checkpoint().await;
    cluster.hold_transcoder();
    cluster.psql("SELECT txid_current()").await;
    let publisher = cluster.held_transcoder().await;
    publish_wrong_rows(&cluster, &publisher, falsify).await;
    let forged = newest_cut(&cluster).await;
    cluster.psql("SELECT txid_current()").await;
    cluster.release_transcoder();

    let complaint = cluster.try_tidemark(&["checkpoint", "--compact"]).await.unwrap_err();
    let difference =
        &format!("was not published: its 100 rows differ from the lake's {rows_in_lake},");
    assert!(complaint.contains("public.t") && complaint.contains(difference), "{complaint}");
    assert!(cluster.tidemark(&["status", "--json"]).await.contains(difference));
    assert!(total(&cluster, "pageserver_image_mismatches_total").await > 0);

    // The pages are safe meanwhile, and the table is made anew from them even if the find is forgotten.
    cluster.checkpoint().await;
    forget(&cluster, &pageservers(&cluster)).await;
    cluster.cold_failover().await;
    let passes = async || cluster.try_tidemark(&["checkpoint", "--compact"]).await.is_ok();
    wait_until("the table to be written anew", passes).await;
    assert_is_tidy(&cluster, "t").await;
    cluster.verify().await;
    assert_eq!(cluster.olap("SELECT count(DISTINCT n) FROM t").await, "100");

    // No image has taken the place of the wrong rows: every cut had them until the table was written anew.
    let id = forged.catalog.database("postgres").unwrap().table("public", "t").unwrap().id;
    let rows_in = |cut: &Cut| {
        Vec::from_iter(cut.tables[&id].files().map(|it| (it.contents.clone(), it.live_rows())))
    };
    assert_eq!(rows_in(&forged).iter().map(|it| it.1).sum::<u64>(), u64::from(rows_in_lake));
    let ((lake, _cache), mut cut) = (open_lake(&cluster), newest_cut(&cluster).await);
    assert!(cut.tables[&id].rewritten > forged.stamp);
    while cut.stamp > forged.stamp {
        cut = lake.cut_before(cut.stamp).await.unwrap();
        if cut.tables[&id].rewritten == forged.tables[&id].rewritten {
            assert_eq!(rows_in(&cut), rows_in(&forged));
        }
    }
    assert_eq!(cut.stamp, forged.stamp);

    // Yet analysts get the right ones at that position.
    cluster.kill("query-1").await;
    cluster.start_node("query-1").await;
    cluster.wait_until_whole().await;
    let analyst = cluster.connect_olap_at(forged.position).await;
    let found = analyst.query_one("SELECT count(DISTINCT n) FROM t", &[]).await.unwrap();
    assert_eq!(found.get::<_, i64>(0), 100);
}

/// Publishes, in the name of `publisher`, a cut with what `falsify` makes of the rows.
async fn publish_wrong_rows(
    cluster: &Cluster,
    publisher: &str,
    falsify: impl Fn(&Table, Changes) -> Vec<Changes>,
) {
    let generation = cluster.metric(publisher, "tidemark_pageserver_generation").await as u64;
    cluster.forge_cut(generation, falsify).await;
    // It goes on from that cut in its next life.
    cluster.kill(publisher).await;
    cluster.start_node(publisher).await;
    cluster.wait_until_whole().await;
}

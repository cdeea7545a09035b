//! A bulk load is imaged as it arrives, and not only as fast as cuts come.

use std::path::PathBuf;

use testkit::{Cluster, wait_until};

use crate::support::{OFTEN, bucket, newest_cut, pageservers, total, walk};

const STRIPES: u64 = 8;

/// Its stripes have too few changes to pay for their images, and no cut ever has it at the cut's own position.
#[tokio::test]
async fn the_full_stripes_of_a_table_that_is_slow_in_every_cut_are_imaged() {
    let cluster = Cluster::start_with(&OFTEN).await;
    let create = "CREATE TABLE t (id int, filler char(500)) WITH (fillfactor = 10, autovacuum_enabled = off)";
    cluster.psql(create).await;
    cluster.checkpoint().await;
    let is_held_back = async || !newest_cut(&cluster).await.cursor.behind().is_empty();

    // One row to a page. The table's first job takes them all, and its second never ends.
    cluster.hold_transcoder();
    let rows = STRIPES * 8192;
    cluster.psql(&format!("INSERT INTO t SELECT n, n FROM generate_series(1, {rows}) n")).await;
    let loaded = Some(cluster.position().await);
    for name in pageservers(&cluster) {
        let has_all = async || cluster.status_of(&name).await.consumed >= loaded;
        wait_until("the pageservers have the rows", has_all).await;
    }
    cluster.hold_tables(&["t"]).await;
    wait_until("the table is held back", is_held_back).await;
    cluster.hold_transcoder();
    cluster.psql("CREATE ROLE only_to_move_the_log").await;
    let is_file = |(path, _): &(PathBuf, u64)| path.extension().is_some_and(|it| it == "parquet");
    let has_rows = async || walk(&bucket(&cluster).await).iter().any(is_file);
    wait_until("its first job has run", has_rows).await;
    cluster.hold_tables(&["t"]).await;
    cluster.psql("DELETE FROM t WHERE ctid = '(5,1)'").await;

    let images = async || total(&cluster, "pageserver_table_images_total").await;
    wait_until("every stripe is imaged", async || images().await >= STRIPES).await;
    wait_until("the table is still held back", is_held_back).await;
    cluster.release_transcoder();
    let have_entered = async || newest_cut(&cluster).await.files().all(|file| file.is_image);
    wait_until("the images have taken the rows' place", have_entered).await;
    cluster.assert_no_image_was_refused();
    assert_eq!(cluster.olap("SELECT count(*) FROM t").await, (rows - 1).to_string());
    cluster.verify().await;
}

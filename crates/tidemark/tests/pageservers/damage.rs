//! Layers that the disk or the bucket has damaged.

use std::os::unix::fs::FileExt;
use std::path::Path;

use pageclient::{Error, PageClient};
use testkit::wait_until;

use crate::support::*;

/// Flips a bit in every kilobyte of each such file.
fn damage(dir: &Path, prefix: &str) {
    let victims = files(dir, prefix);
    assert!(!victims.is_empty());
    for path in victims.keys() {
        let Ok(file) = std::fs::File::options().read(true).write(true).open(path) else { continue };
        let mut byte = [0];
        for offset in (0..victims[path]).step_by(1024) {
            file.read_exact_at(&mut byte, offset).unwrap();
            file.write_all_at(&[byte[0] ^ 0x10], offset).unwrap();
        }
    }
}

#[tokio::test]
async fn a_damaged_layer_is_fetched_again() {
    let cluster = start(&[]).await;
    let mut load = Load::start(&cluster).await;
    let at = cluster.position().await;
    cluster.checkpoint().await;
    let (name, _) = roles(&cluster).await;
    let expected = Fingerprint::of(&cluster, name, at).await;
    slow_down_store(&cluster).await;

    damage(&cluster.node_dir(name).join("layers"), "");
    expected.assert_served_by(&cluster, name, at).await;
    assert!(metric(&cluster, name, "damaged_layers_total").await > 0);
    assert!(metric(&cluster, name, "fetches_total").await > 0);
    load.wait_for_progress(&cluster).await;
    audit(&cluster).await;

    // And so is all else, the catalog included, if it is found damaged at a start.
    cluster.kill(name).await;
    damage(&cluster.node_dir(name), "");
    cluster.start_node(name).await;
    expected.assert_served_by(&cluster, name, at).await;
}

#[tokio::test]
async fn a_damaged_layer_that_is_not_published_is_made_again_from_the_log() {
    let cluster = start(&[]).await;
    cluster.checkpoint().await;
    let (uploader, follower) = roles(&cluster).await;
    // A round that began during the stall would read the new layers while they are whole.
    cluster.hold_transcoder_of(uploader, "write-allowed");
    write_megabytes(&cluster, 8).await;
    cluster.held_transcoder().await;
    cluster.tidemark(&["store-faults", "--stall"]).await;
    let layers = cluster.node_dir(uploader).join("layers");
    let layers_before = files(&layers, "changes").len();
    write_megabytes(&cluster, 20).await;
    wait_until("new layers", async || files(&layers, "changes").len() >= layers_before + 3).await;
    let at = cluster.position().await;
    let expected = Fingerprint::of(&cluster, follower, at).await;

    // Nothing reads them before the uploader does, and it must not publish them.
    let rebuilds_before = metric(&cluster, uploader, "rebuilds_total").await;
    damage(&layers, "changes");
    cluster.release_transcoder();
    cluster.tidemark(&["store-faults", "--clear"]).await;
    cluster.checkpoint().await;
    expected.assert_served_by(&cluster, uploader, at).await;
    assert!(metric(&cluster, uploader, "rebuilds_total").await > rebuilds_before);

    cluster.wipe(follower).await;
    cluster.start_node(follower).await;
    expected.assert_served_by(&cluster, follower, at).await;
}

#[tokio::test]
async fn a_layer_damaged_in_the_bucket_is_an_error_that_names_it() {
    let cluster = start(&[]).await;
    let at = cluster.position().await;
    cluster.checkpoint().await;
    let (uploader, follower) = roles(&cluster).await;
    let expected = Fingerprint::of(&cluster, uploader, at).await;

    // While it runs, it puts the layers back.
    cluster.kill(uploader).await;
    damage(&bucket_dir(&cluster).await.join("pages"), "images");
    cluster.wipe(follower).await;
    cluster.start_node(follower).await;
    let Err(Error::Failed(error)) = Fingerprint::take(&client_of(&cluster, follower), at).await
    else {
        panic!("{follower} served pages that it cannot have");
    };
    assert!(error.contains("/images-") && error.contains("damaged"), "{error}");

    cluster.start_node(uploader).await;
    let either = PageClient::new(&cluster.config());
    assert!(Fingerprint::take(&either, at).await.unwrap() == expected);
    let is_mended = async || Fingerprint::take(&client_of(&cluster, follower), at).await.is_ok();
    wait_until("the layers to be put back", is_mended).await;
    expected.assert_served_by(&cluster, follower, at).await;
}

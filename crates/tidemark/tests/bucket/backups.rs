//! `tidemark backup`, and the ways back from one.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use axum::http::StatusCode;
use axum::response::IntoResponse;
use base::Lsn;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use object_store::ObjectStoreExt;
use testkit::{Cluster, patiently, wait_until};

use crate::seaweed::{Seaweed, done};
use crate::support::*;

const COUNT: &str = "SELECT count(*) FROM t";

/// With nothing but the backup: the directory of the cluster that it came from is not named.
async fn restore(from: &str, into: &Cluster, options: &[&str]) -> String {
    let port = into.port().to_string();
    let position =
        into.tidemark(&[&["restore", "--from", from, "--port", &port], options].concat()).await;
    into.up(&[]).await;
    position
}

#[tokio::test]
async fn a_backup_under_writes_and_deletions_holds_one_moment_and_every_earlier_commit() {
    let options =
        ["--shards=2", "--replicas=1", "--retention=1s", "--cut-interval=1s", "--lake-grace=1s"];
    let cluster = Cluster::start_with(&options).await;
    let backup = cluster.dir().join("backup");
    let to = backup.to_str().unwrap();
    cluster
        .psql("CREATE TABLE t AS SELECT n, 0 AS v FROM generate_series(1, 20000) n; CREATE TABLE u ()")
        .await;
    let client = testkit::connect(&cluster.url()).await;
    let write = async {
        loop {
            let step = "UPDATE t SET v = v + 1 WHERE n % 100 = 0; INSERT INTO u DEFAULT VALUES";
            client.batch_execute(step).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    let back_up = async {
        cluster.tidemark(&["backup", to]).await;
        let first = Vec::from_iter(files(&backup.join("log")).into_keys());
        wait_until("the first backup's log has expired", async || {
            cluster.compact().await;
            first
                .iter()
                .all(|it| !bucket(&cluster).join(it.strip_prefix(&backup).unwrap()).exists())
        })
        .await;
        let steps = cluster.psql("SELECT count(*) FROM u").await;
        cluster.tidemark(&["backup", to]).await;
        assert!(first.iter().all(|run| !run.exists()));
        steps
    };
    let steps = tokio::select! { steps = back_up => steps, never = write => never };
    let config = cluster.config();
    let index = fs::read_to_string(backup.join("backup.json")).unwrap();
    for secret in [&config.secret, &config.postgres.password, &config.store.secret_key.unwrap()] {
        assert!(!index.contains(secret.reveal()));
    }
    assert!(!index.contains("PRIVATE KEY"));
    cluster.tidemark(&["down", "--now"]).await;

    let copy = cluster.prepare_another();
    restore(to, &copy, &[]).await;
    let is_whole = format!(
        "SELECT count(*), sum(v) = 200 * (SELECT count(*) FROM u), max(v) >= {steps} FROM t"
    );
    assert_eq!([copy.psql(&is_whole).await, copy.olap(&is_whole).await], ["20000|t|t"; 2]);
    copy.verify().await;
}

#[tokio::test]
async fn a_backup_copies_only_what_is_new_and_can_take_the_buckets_place() {
    let cluster = Cluster::start_with(&["--replicas=1"]).await;
    let backup = cluster.dir().join("backup");
    let to = backup.to_str().unwrap();
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    let first = cluster.tidemark(&["backup", to]).await;
    let log = Vec::from_iter(files(&backup.join("log")).into_keys());
    let inodes = || Vec::from_iter(log.iter().map(|run| run.metadata().unwrap().ino()));
    let before = inodes();

    // The next is of a later epoch, and of a cluster that is not running.
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    cluster.up(&[]).await;
    cluster.psql("INSERT INTO t VALUES (1)").await;
    cluster.down().await;
    let second = cluster.tidemark(&["backup", to]).await;
    assert_eq!(inodes(), before);

    let past = cluster.prepare_another();
    assert_eq!(restore(to, &past, &["--to", &first]).await, first);
    assert_eq!(past.psql(COUNT).await, "1");
    assert_fails(past.try_tidemark(&["backup", to]).await, "another cluster");
    drop(past);

    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    copy_dir(&backup, &bucket(&cluster)).await;
    assert_eq!(cluster.tidemark(&["restore"]).await, second);
    cluster.up(&[]).await;
    assert_eq!([cluster.psql(COUNT).await, cluster.olap(COUNT).await], ["2"; 2]);
}

#[tokio::test]
async fn a_backup_destroys_nothing_and_copies_no_damage() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=0"]).await;
    let [backup, older, other] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    let back_up = async |to: &Path| cluster.try_tidemark(&["backup", to.to_str().unwrap()]).await;
    cluster.checkpoint().await;
    cluster.down().await;
    copy_dir(&bucket(&cluster), &older).await;
    assert_fails(back_up(&older).await, "something other than a backup");
    assert_fails(back_up(&bucket(&cluster).join("pages/x")).await, "the cluster's own");

    cluster.up(&[]).await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    back_up(&backup).await.unwrap();
    cluster.down().await;
    let before = files(&backup);
    copy_dir(&older, &bucket(&cluster)).await;
    assert_fails(back_up(&backup).await, "the bucket lacks the log");
    let back_up = async |to: &Path| {
        cluster.try_tidemark(&["backup", "--bucket-only", to.to_str().unwrap()]).await
    };
    assert_fails(back_up(&backup).await, "commits that the cluster's bucket lacks");
    assert_eq!(files(&backup), before);

    let mut layers = files(&bucket(&cluster).join("pages")).into_keys();
    let layer = layers.find(|it| it.to_string_lossy().contains("/images-")).unwrap();
    fs::write(&layer, "damaged").unwrap();
    assert_fails(back_up(&other).await, layer.file_name().unwrap().to_str().unwrap());
    let restore = ["restore", "--dry-run", "--from", other.to_str().unwrap()];
    assert_fails(cluster.prepare_another().try_tidemark(&restore).await, "not been completed");
}

#[tokio::test]
async fn a_backup_in_a_bucket_outlasts_one_that_fails() {
    let (store, cluster) = Seaweed::with_cluster(&["--query-nodes=0"]).await;
    let to = "s3://lake/backup";
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    let first = cluster.tidemark(&["backup", to]).await;
    cluster.psql("INSERT INTO t VALUES (1)").await;
    // The first write of the index names what will be copied, and the second completes the backup.
    let mut has_begun = false;
    store.meddle(move |it| {
        let is_index = it.method == "PUT" && it.uri.path().ends_with("/backup.json");
        (is_index && std::mem::replace(&mut has_begun, true))
            .then(|| StatusCode::FORBIDDEN.into_response())
    });
    assert_fails(cluster.try_tidemark(&["backup", to]).await, "backup.json");

    let mut copy = cluster.prepare_another();
    store.introduce(&mut copy);
    assert_eq!(copy.tidemark(&["restore", "--dry-run", "--from", to]).await, first);
    store.meddle(|_| None);
    // S3 may fail single keys of a deletion, inside a 200.
    let (client, stray) = (store.client_at("backup"), "log/stray".into());
    client.put(&stray, "".into()).await.unwrap();
    let index = node::bucket::get(&*client, &"backup.json".into()).await.unwrap().unwrap();
    let mut index: serde_json::Value = serde_json::from_slice(&index).unwrap();
    index["loose"].as_array_mut().unwrap().push("log/stray".into());
    client.put(&"backup.json".into(), index.to_string().into()).await.unwrap();
    let mut partial = Some(
        "<DeleteResult><Error><Key>backup/log/stray</Key><Code>InternalError</Code>\
         <Message>Try again</Message></Error></DeleteResult>",
    );
    cluster.down().await;
    store.meddle(move |it| partial.take_if(|_| it.method == "POST").map(done));
    let second = cluster.tidemark(&["backup", to]).await;
    assert_eq!(node::bucket::get(&*client, &stray).await.unwrap(), None);
    assert_fails(cluster.try_tidemark(&["backup", "s3://lake/main"]).await, "other than a backup");
    assert_eq!(restore(to, &copy, &["--store", "s3://lake/copy"]).await, second);
    assert_eq!(copy.psql(COUNT).await, "2");
}

#[tokio::test]
async fn a_backup_is_not_misled_by_an_old_file_a_lost_run_or_another_history() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=0"]).await;
    let [backup, first, file] = ["1", "2", "3"].map(|it| cluster.dir().join(it));
    let to = backup.to_str().unwrap();
    let secret = cluster.config().secret.reveal().to_owned();
    let config = fs::read_to_string(cluster.config_file("gateway-1")).unwrap();
    fs::write(&file, config.replace(&secret, "another")).unwrap();
    let by_old_file = ["backup", to, "--config", file.to_str().unwrap()];
    assert_fails(cluster.try_tidemark(&by_old_file).await, "may be up");

    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    cluster.psql("INSERT INTO t VALUES (1)").await;
    cluster.down().await;
    cluster.tidemark(&["backup", to]).await;
    let log = files(&backup.join("log"));
    let lost = log.keys().next().unwrap().strip_prefix(&backup).unwrap();
    fs::remove_file(bucket(&cluster).join(lost)).unwrap();
    cluster.tidemark(&["backup", to]).await;
    assert_eq!(files(&backup.join("log")), log);

    // Two histories of the same epoch, from the same position. The second is the longer.
    copy_dir(&backup, &first).await;
    fs::remove_file(first.join("backup.json")).unwrap();
    let disks = [bucket(&cluster), cluster.dir().join("nodes")];
    fs::remove_dir_all(&disks[1]).unwrap();
    copy_dir(&first, &disks[0]).await;
    cluster.tidemark(&["restore"]).await;
    // A second restore would begin another epoch.
    for disk in &disks {
        copy_dir(disk, &disk.with_extension("snapshot")).await;
    }
    for (rows, is_refused) in [(10, false), (10_000, true)] {
        for disk in &disks {
            copy_dir(&disk.with_extension("snapshot"), disk).await;
        }
        cluster.up(&[]).await;
        cluster.psql(&format!("INSERT INTO t SELECT generate_series(1, {rows})")).await;
        let outcome = cluster.try_tidemark(&["backup", to]).await;
        assert_eq!(outcome.is_err_and(|it| it.contains("bucket lacks; keep it")), is_refused);
        cluster.tidemark(&["down", "--now"]).await;
    }
}

#[tokio::test]
async fn another_history_does_not_replace_a_backup_whose_log_has_expired() {
    let options = ["--replicas=1", "--query-nodes=0", "--retention=1s", "--cut-interval=1s"];
    let cluster = Cluster::start_with(&options).await;
    let backup = cluster.dir().join("backup");
    let to = backup.to_str().unwrap();
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.down().await;
    let disks = [bucket(&cluster), cluster.dir().join("nodes")];
    for disk in &disks {
        copy_dir(disk, &disk.with_extension("snapshot")).await;
    }
    cluster.up(&[]).await;
    cluster.psql("INSERT INTO t VALUES (1)").await;
    let end: Lsn = cluster.tidemark(&["backup", to]).await.parse().unwrap();
    let before = files(&backup);

    // Every disk goes back, so there is no restore, and the epoch stays the same.
    cluster.tidemark(&["down", "--now"]).await;
    for disk in &disks {
        copy_dir(&disk.with_extension("snapshot"), disk).await;
    }
    cluster.up(&[]).await;
    let store = node::bucket::open(&cluster.config().store).unwrap();
    wait_until("the log where the backup ends has expired", async || {
        cluster.psql("INSERT INTO t SELECT generate_series(2, 10000)").await;
        cluster.compact().await;
        let runs = pageserver::archive::list(&*store).await.unwrap();
        runs.iter().all(|run| run.range.start > end)
    })
    .await;
    assert_fails(cluster.try_tidemark(&["backup", to]).await, "keep it");
    assert_eq!(files(&backup), before);
}

#[tokio::test]
async fn a_bucket_that_is_emptied_for_a_backup_does_not_get_its_later_log_back() {
    let (store, cluster) = Seaweed::with_cluster(&["--query-nodes=0"]).await;
    let backup = cluster.dir().join("backup");
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    let position = cluster.tidemark(&["backup", backup.to_str().unwrap()]).await;
    cluster.psql("DROP TABLE t").await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();

    let client = store.client();
    for key in store.keys().await {
        client.delete(&key.into()).await.unwrap();
    }
    for file in files(&backup).into_keys() {
        let key = file.strip_prefix(&backup).unwrap().to_str().unwrap().into();
        client.put(&key, fs::read(&file).unwrap().into()).await.unwrap();
    }
    assert_eq!(cluster.tidemark(&["restore"]).await, position);
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, "1");
}

#[tokio::test]
async fn a_backup_deletes_only_what_backups_wrote_and_keeps_the_rules_for_tls() {
    let cluster = Cluster::start_with(&["--replicas=1", "--tls-on-loopback"]).await;
    let backup = cluster.dir().join("backup");
    let (to, notes) = (backup.to_str().unwrap(), backup.join("log/cron.txt"));
    cluster.tidemark(&["backup", to]).await;
    fs::create_dir_all(backup.join("log")).unwrap();
    fs::write(&notes, "the operator's").unwrap();
    cluster.tidemark(&["backup", to]).await;
    assert!(notes.exists());

    let copy = cluster.prepare_another();
    restore(to, &copy, &[]).await;
    assert!(copy.config().tls.config().unwrap().on_loopback);
}

#[tokio::test]
async fn damage_to_any_object_of_a_backup_is_found_by_its_check_and_mended_by_the_next() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=0"]).await;
    let backup = cluster.dir().join("nightly");
    cluster.psql("CREATE TABLE t AS SELECT generate_series(1, 20000) AS n").await;
    cluster.compact().await;
    cluster.psql("INSERT INTO t VALUES (0)").await;
    cluster.down().await;
    testkit::run(cluster.command(&["backup", "nightly"]).current_dir(cluster.dir())).await;

    let (to, elsewhere) = (backup.to_str().unwrap(), cluster.prepare_another());
    let check = ["restore", "--dry-run", "--from", to];
    let oldest = files(&backup.join("log")).into_keys().next().unwrap();
    for kind in [oldest.to_str().unwrap(), "/changes-", "/log/", ".parquet"] {
        let file =
            files(&backup).into_keys().rfind(|it| it.to_string_lossy().contains(kind)).unwrap();
        let whole = fs::read(&file).unwrap();
        fs::write(&file, Vec::from_iter(whole.iter().map(|byte| byte ^ 4))).unwrap();
        assert_fails(
            elsewhere.try_tidemark(&check).await,
            file.file_name().unwrap().to_str().unwrap(),
        );
        // It fails if it needs that object for its rehearsal.
        let _ = cluster.try_tidemark(&["backup", to, "--trust-earlier"]).await;
        assert!(fs::read(&file).unwrap() != whole);
        cluster.tidemark(&["backup", to]).await;
        elsewhere.tidemark(&check).await;
    }
}

#[tokio::test]
async fn a_backup_can_take_the_buckets_place_after_the_next_was_interrupted() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=0"]).await;
    let backup = cluster.dir().join("backup");
    let to = backup.to_str().unwrap();
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    let position = cluster.tidemark(&["backup", to]).await;
    let had = files(&backup.join("log")).len();
    for _ in 0..20 {
        cluster.psql("INSERT INTO t VALUES (1)").await;
        cluster.checkpoint().await;
    }
    cluster.down().await;
    // It fails near its end, and the first of its runs of log has not arrived.
    let mut layers = files(&bucket(&cluster).join("pages")).into_keys();
    fs::remove_file(layers.rfind(|it| it.to_string_lossy().contains("/changes-")).unwrap())
        .unwrap();
    assert_fails(cluster.try_tidemark(&["backup", to]).await, "is missing");
    fs::remove_file(files(&backup.join("log")).into_keys().nth(had).unwrap()).unwrap();

    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    copy_dir(&backup, &bucket(&cluster)).await;
    assert_eq!(cluster.tidemark(&["restore"]).await, position);
    cluster.up(&[]).await;
    assert_eq!(cluster.psql(COUNT).await, "1");
}

#[tokio::test]
async fn a_restored_cluster_starts_though_a_prepared_transaction_holds_the_superuser() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=0"]).await;
    let backup = cluster.dir().join("backup");
    cluster.psql("BEGIN; ALTER ROLE postgres CONNECTION LIMIT 100; PREPARE TRANSACTION 'x'").await;
    cluster.tidemark(&["backup", backup.to_str().unwrap()]).await;
    let copy = cluster.prepare_another();
    restore(backup.to_str().unwrap(), &copy, &[]).await;
    let as_before =
        cluster.url().replace(&format!(":{}/", cluster.port()), &format!(":{}/", copy.port()));
    testkit::psql(&as_before, "COMMIT PREPARED 'x'").await;
    copy.up(&[]).await;
    copy.psql("SELECT").await;
}

#[tokio::test]
async fn a_table_that_is_held_back_is_backed_up_all_the_same() {
    let cluster =
        Cluster::start_with(&["--replicas=1", "--query-nodes=0", "--pageserver-memory=2GB"]).await;
    let backup = cluster.dir().join("backup");
    cluster.psql("CREATE TABLE t AS SELECT string_agg(md5(n::text), '') AS long FROM generate_series(1, 2200000) n").await;
    cluster.tidemark(&["backup", backup.to_str().unwrap()]).await;
    let copy = cluster.prepare_another();
    restore(backup.to_str().unwrap(), &copy, &[]).await;
    assert_eq!(copy.psql("SELECT length(long) FROM t").await, "70400000");
}

#[tokio::test]
async fn a_restore_goes_on_when_a_backup_from_after_a_split_replaces_the_one_that_it_reads() {
    let (store, cluster) =
        Seaweed::with_cluster(&["--retention=1s", "--cut-interval=1s", "--lake-grace=1s"]).await;
    let place = "s3://lake/backup";
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.compact().await;
    cluster.tidemark(&["backup", place]).await;

    let mut copy = cluster.prepare_another();
    store.introduce(&mut copy);
    let mut command =
        copy.command(&["restore", "--from", place, "--port", &copy.port().to_string()]);
    let mut restore = command.kill_on_drop(true).spawn().unwrap();
    let process = Pid::from_raw(restore.id().unwrap() as i32);
    let (tell, wanted) = tokio::sync::oneshot::channel();
    let mut tell = Some(tell);
    store.meddle(move |it| {
        let key =
            it.uri.path().strip_prefix("/lake/backup/").filter(|it| it.ends_with(".skeleton"))?;
        tell.take()?.send(key.to_owned()).unwrap();
        kill(process, Signal::SIGSTOP).unwrap();
        Some(StatusCode::SERVICE_UNAVAILABLE.into_response())
    });
    let wanted = patiently("the restore to read the table", wanted).await.unwrap().into();
    cluster.psql("INSERT INTO t VALUES (1)").await;
    cluster.tidemark(&["reshard", "2"]).await;
    // While the next backup still has the position, the restore rightly keeps to it.
    cluster.compact_until_expired().await;
    wait_until("a backup that deletes what the restore wants", async || {
        cluster.compact().await;
        cluster.tidemark(&["backup", place]).await;
        store.client_at("backup").head(&wanted).await.is_err()
    })
    .await;
    kill(process, Signal::SIGCONT).unwrap();
    assert!(patiently("the restore", restore.wait()).await.unwrap().success());
    copy.up(&[]).await;
    assert_eq!([copy.psql(COUNT).await, copy.olap(COUNT).await], ["2"; 2]);
    copy.verify().await;
}

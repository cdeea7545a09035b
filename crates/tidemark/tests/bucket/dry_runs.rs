//! A dry run refuses whatever the restore would, and a restore that is refused has changed nothing.

use std::fs;

use testkit::Cluster;

use crate::support::*;

#[tokio::test]
async fn a_dry_run_and_a_restore_refuse_the_same_buckets() {
    let cluster = Cluster::start_with(&["--replicas=1", "--query-nodes=0"]).await;
    cluster.psql("CREATE TABLE t AS SELECT 0 AS n").await;
    cluster.checkpoint().await;
    cluster.hold_transcoder_of("pageserver-1", "write-allowed");
    cluster.psql("INSERT INTO t VALUES (1)").await;
    cluster.down().await;
    fs::remove_dir_all(cluster.dir().join("nodes")).unwrap();
    let (root, copy) = (bucket(&cluster), cluster.prepare_another());
    let stopped = fs::read_to_string(cluster.dir().join("stopped")).unwrap();
    let (into, port) = (copy.dir().to_str().unwrap(), copy.port().to_string());
    let elsewhere = ["--to", &stopped, "--into", into, "--port", &port];

    let all = Vec::from_iter(files(&root).into_keys());
    let named = |part| all.iter().filter(move |it| it.to_string_lossy().contains(part));
    let (changes, run) = (named("/changes-").next_back(), named("/log/").next_back());
    let image = named("/images-").next();
    for (object, is_damaged) in [(changes, false), (changes, true), (image, false), (run, true)] {
        let object = object.unwrap();
        let whole = fs::read(object).unwrap();
        match is_damaged {
            true => fs::write(object, &whole[..whole.len() / 2]).unwrap(),
            false => fs::remove_file(object).unwrap(),
        }
        let (before, name) = (files(&root), object.file_name().unwrap().to_str().unwrap());
        for options in [&[][..], &elsewhere] {
            for command in [&["restore", "--dry-run"][..], &["restore"]] {
                assert_fails(cluster.try_tidemark(&[command, options].concat()).await, name);
            }
        }
        assert_eq!(files(&root), before);
        fs::write(object, whole).unwrap();
    }

    let here =
        ["restore", "--dry-run", "--to", &stopped, "--into", cluster.dir().to_str().unwrap()];
    assert_fails(cluster.try_tidemark(&here).await, "there is a cluster");
    let (image, aside) = (image.unwrap(), cluster.dir().join("aside"));
    fs::rename(image, &aside).unwrap();
    assert_eq!(cluster.tidemark(&["restore", "--accept-losses"]).await, stopped);
    fs::rename(aside, image).unwrap();
    cluster.up(&[]).await;
    assert_eq!(cluster.psql("SELECT count(*) FROM t").await, "2");
}

//! The store as the rest of Tidemark sees it: through the object_store crate, over a socket.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use node::Secret;
use node::config::{LocalStoreConfig, StoreConfig};
use object_store::aws::AmazonS3Builder;
use object_store::path::Path;
use object_store::{
    Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode, PutResult, RetryConfig,
    UpdateVersion, WriteMultipart,
};
use store::{FaultChange, Server};
use tempfile::TempDir;
use tokio::net::TcpListener;

struct Fixture {
    dir: TempDir,
    config: StoreConfig,
    /// It never retries, so that every failure shows.
    client: Arc<dyn ObjectStore>,
}

impl Fixture {
    async fn start() -> Fixture {
        Fixture::start_in(TempDir::new().unwrap()).await
    }

    async fn start_in(dir: TempDir) -> Fixture {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let config = StoreConfig {
            bucket: "tidemark".to_owned(),
            endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
            access_key: Some("key".to_owned()),
            secret_key: Some(Secret::new("secret")),
            local: Some(LocalStoreConfig {
                dir: dir.path().join("bucket"),
                latency_min: Duration::ZERO,
                latency_max: Duration::ZERO,
            }),
            ..StoreConfig::default()
        };
        tokio::spawn(Server::open(&config, &dir.path().join("node")).unwrap().serve(listener));
        let client = AmazonS3Builder::new()
            .with_endpoint(config.endpoint.clone().unwrap())
            .with_allow_http(true)
            .with_bucket_name("tidemark")
            .with_access_key_id("key")
            .with_secret_access_key("secret")
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        Fixture { dir, config, client: Arc::new(client.build().unwrap()) }
    }

    async fn put(&self, key: &str, text: &str, mode: PutMode) -> object_store::Result<PutResult> {
        self.client.put_opts(&key.into(), text.to_owned().into(), mode.into()).await
    }

    async fn get(&self, key: &str) -> object_store::Result<(String, PutMode)> {
        let object = self.client.get(&key.into()).await?;
        let version = UpdateVersion { e_tag: object.meta.e_tag.clone(), version: None };
        Ok((String::from_utf8(object.bytes().await?.into()).unwrap(), PutMode::Update(version)))
    }

    async fn keys(&self, prefix: &str) -> Vec<String> {
        let objects = self.client.list(Some(&prefix.into()));
        objects.map_ok(|object| object.location.to_string()).try_collect().await.unwrap()
    }

    async fn set(&self, change: FaultChange) {
        store::change_faults(&self.config, &change).await.unwrap();
    }

    fn file(&self, key: &str) -> std::path::PathBuf {
        self.dir.path().join("bucket").join(key)
    }
}

#[tokio::test]
async fn objects_are_plain_files_that_keep_their_tags_across_a_restart() {
    let first_run = async {
        let store = Fixture::start().await;
        store.put("lake/a b+c.parquet", "rows", PutMode::Overwrite).await.unwrap();
        assert_eq!(std::fs::read(store.file("lake/a b+c.parquet")).unwrap(), b"rows");
        let (_, unchanged) = store.get("lake/a b+c.parquet").await.unwrap();
        (store.dir, unchanged)
    };
    // The server ends with its runtime, and lets go of the directory.
    let run = || tokio::runtime::Runtime::new().unwrap().block_on(first_run);
    let (dir, unchanged) = tokio::task::spawn_blocking(run).await.unwrap();

    let store = Fixture::start_in(dir).await;
    store.put("lake/a b+c.parquet", "more", unchanged).await.unwrap();
    store.client.copy(&"lake/a b+c.parquet".into(), &"copy".into()).await.unwrap();
    assert_eq!(store.get("copy").await.unwrap().0, "more");

    for _ in 0..2 {
        store.client.delete(&"lake/a b+c.parquet".into()).await.unwrap();
    }
    assert!(matches!(store.get("lake/a b+c.parquet").await, Err(Error::NotFound { .. })));
    assert!(!store.file("lake").exists());
}

/// The uploader relies on that to keep its log from another history's bucket.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_does_not_reach_a_directory_that_never_had_its_source() {
    let store = Fixture::start().await;
    std::fs::write(store.file("source"), vec![1; 64 << 20]).unwrap();
    let client = store.client.clone();
    let copy = tokio::spawn(async move { client.copy(&"source".into(), &"log/run".into()).await });
    let staging = || std::fs::read_dir(store.dir.path().join("node/staging")).unwrap().flatten();
    let has_begun = || staging().any(|file| file.metadata().is_ok_and(|it| it.len() > 0));
    while !has_begun() && !copy.is_finished() {
        std::thread::yield_now();
    }
    let (bucket, aside) = (store.dir.path().join("bucket"), store.dir.path().join("aside"));
    std::fs::rename(&bucket, &aside).unwrap();
    std::fs::create_dir(&bucket).unwrap();

    // It fails, unless it was answered before the exchange.
    drop(copy.await.unwrap());
    assert!(!store.file("log").exists());
    assert!(aside.join("log/run").exists());
}

#[tokio::test]
async fn ranges_follow_http() {
    let store = Fixture::start().await;
    store.put("digits", "0123456789", PutMode::Overwrite).await.unwrap();
    let read = async |range| {
        let options = GetOptions { range: Some(range), ..GetOptions::default() };
        store.client.get_opts(&"digits".into(), options).await?.bytes().await
    };
    assert_eq!(read(GetRange::Bounded(2..5)).await.unwrap(), "234");
    assert_eq!(read(GetRange::Bounded(8..50)).await.unwrap(), "89");
    assert_eq!(read(GetRange::Offset(7)).await.unwrap(), "789");
    assert_eq!(read(GetRange::Suffix(2)).await.unwrap(), "89");
    assert_eq!(read(GetRange::Suffix(50)).await.unwrap(), "0123456789");
    assert!(read(GetRange::Offset(10)).await.unwrap_err().to_string().contains("416"));
}

#[tokio::test]
async fn reads_can_be_conditional() {
    let store = Fixture::start().await;
    let old = store.put("cut", "1", PutMode::Overwrite).await.unwrap().e_tag;
    let new = store.put("cut", "1", PutMode::Overwrite).await.unwrap().e_tag;
    let read = async |if_match, if_none_match| {
        let options = GetOptions { if_match, if_none_match, ..GetOptions::default() };
        store.client.get_opts(&"cut".into(), options).await
    };
    assert!(matches!(read(old.clone(), None).await, Err(Error::Precondition { .. })));
    assert!(matches!(read(None, new.clone()).await, Err(Error::NotModified { .. })));
    read(new, old).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_many_racing_creators_wins() {
    let store = Fixture::start().await;
    for round in 0..50 {
        let key = format!("race/{round}/generation");
        let create =
            async |writer: usize| store.put(&key, &writer.to_string(), PutMode::Create).await;
        let mut winners = Vec::new();
        for (writer, outcome) in join_all((0..8).map(create)).await.into_iter().enumerate() {
            match outcome {
                Ok(_) => winners.push(writer.to_string()),
                Err(error) => assert!(matches!(error, Error::AlreadyExists { .. }), "{error}"),
            }
        }
        assert_eq!(winners, [store.get(&key).await.unwrap().0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_compare_and_swap_loses_no_increment() {
    let store = Fixture::start().await;
    store.put("counter", "000", PutMode::Create).await.unwrap();
    let increment_20_times = async |_| {
        let mut done = 0;
        while done < 20 {
            let (count, unchanged) = store.get("counter").await.unwrap();
            let next = format!("{:03}", count.parse::<u32>().unwrap() + 1);
            match store.put("counter", &next, unchanged).await {
                Ok(_) => done += 1,
                Err(error) => assert!(matches!(error, Error::Precondition { .. }), "{error}"),
            }
        }
    };
    join_all((0..6).map(increment_20_times)).await;
    let (count, unchanged) = store.get("counter").await.unwrap();
    assert_eq!(count, "120");

    store.client.delete(&"counter".into()).await.unwrap();
    assert!(matches!(
        store.put("counter", "121", unchanged).await,
        Err(Error::Precondition { .. })
    ));
}

#[tokio::test]
async fn long_listings_come_in_order_and_deletes_in_bulk() {
    let store = Fixture::start().await;
    let keys: Vec<_> =
        (0..2100).map(|number| format!("log/{}/{number:04}", number / 700)).collect();
    for key in &keys {
        std::fs::create_dir_all(store.file(key).parent().unwrap()).unwrap();
        std::fs::write(store.file(key), "").unwrap();
    }
    store.put("logs", "", PutMode::Create).await.unwrap();
    assert_eq!(store.keys("log").await, keys);
    assert_eq!(
        store.client.list_with_offset(Some(&"log".into()), &"log/2/2089".into()).count().await,
        10
    );
    let top = store.client.list_with_delimiter(None).await.unwrap();
    assert_eq!((top.common_prefixes, top.objects.len()), (vec![Path::from("log")], 1));

    let doomed: Vec<_> = keys[..20].iter().map(|key| Ok(key.as_str().into())).collect();
    let deleted: Vec<_> = store
        .client
        .delete_stream(futures::stream::iter(doomed).boxed())
        .try_collect()
        .await
        .unwrap();
    assert_eq!(deleted.len(), 20);
    assert_eq!(store.keys("log").await, keys[20..]);
}

#[tokio::test]
async fn a_multipart_upload_appears_whole_or_not_at_all() {
    let store = Fixture::start().await;
    let content: Vec<u8> = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    let begin = async |key: &str| {
        let upload = store.client.put_multipart(&key.into()).await.unwrap();
        let mut writer = WriteMultipart::new_with_chunk_size(upload, 1 << 20);
        writer.write(&content);
        writer.wait_for_capacity(0).await.unwrap();
        writer
    };
    let (kept, dropped) = (begin("kept").await, begin("dropped").await);
    assert!(store.keys("").await.is_empty());
    kept.finish().await.unwrap();
    dropped.abort().await.unwrap();
    assert_eq!(store.keys("").await, ["kept"]);
    assert!(std::fs::read(store.file("kept")).unwrap() == content);
    assert_eq!(store.dir.path().join("node/staging").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_name_cannot_be_both_an_object_and_a_directory() {
    let store = Fixture::start().await;
    store.put("a/b", "kept", PutMode::Create).await.unwrap();
    for key in ["a", "a/b/c"] {
        let error = store.put(key, "", PutMode::Overwrite).await.unwrap_err();
        assert!(error.to_string().contains("both an object and a directory"), "{error}");
        assert!(matches!(store.get(key).await, Err(Error::NotFound { .. })));
    }
    assert_eq!(store.get("a/b").await.unwrap().0, "kept");
}

#[tokio::test]
async fn strangers_can_neither_read_nor_write_nor_set_faults() {
    let store = Fixture::start().await;
    store.put("private", "rows", PutMode::Create).await.unwrap();

    let forged = StoreConfig { secret_key: Some(Secret::new("guess")), ..store.config.clone() };
    let read = node::bucket::open(&forged).unwrap().get(&"private".into()).await;
    assert!(matches!(read, Err(Error::PermissionDenied { .. })));
    let stall = FaultChange { stall: true, ..FaultChange::default() };
    assert!(store::change_faults(&forged, &stall).await.is_err());

    let anonymous = reqwest::Client::builder().no_proxy().build().unwrap();
    for path in ["tidemark/private", "tidemark-control/faults-v1"] {
        let url = format!("{}/{path}", store.config.endpoint.as_ref().unwrap());
        assert_eq!(anonymous.get(&url).send().await.unwrap().status(), 403);
        assert_eq!(anonymous.put(&url).json(&stall).send().await.unwrap().status(), 403);
    }
    assert_eq!(store.get("private").await.unwrap().0, "rows");
}

#[tokio::test]
async fn injected_errors_strike_both_before_and_after_a_write_takes_effect() {
    let store = Fixture::start().await;
    store.set(FaultChange { error_share: Some(1.0), ..FaultChange::default() }).await;
    for number in 0..40 {
        store.put(&number.to_string(), "x", PutMode::Create).await.unwrap_err();
    }
    store.set(FaultChange { clear: true, ..FaultChange::default() }).await;
    assert!((1..40).contains(&store.keys("").await.len()));
}

#[tokio::test]
async fn latency_delays_requests_and_a_stall_holds_them_until_cleared() {
    let store = Fixture::start().await;
    let latency = Duration::from_millis(100);
    store
        .set(FaultChange { latency: Some((latency, 2 * latency)), ..FaultChange::default() })
        .await;
    let started = Instant::now();
    store.put("slow", "x", PutMode::Create).await.unwrap();
    assert!(started.elapsed() >= latency);

    store.set(FaultChange { stall: true, ..FaultChange::default() }).await;
    let mut held = std::pin::pin!(store.put("held", "x", PutMode::Create));
    tokio::time::timeout(5 * latency, &mut held).await.unwrap_err();
    assert!(!store.file("held").exists());
    store.set(FaultChange { clear: true, ..FaultChange::default() }).await;
    held.await.unwrap();
}

#[tokio::test]
async fn a_strangers_form_is_refused_before_it_is_read() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let store = Fixture::start().await;
    let address = store.config.endpoint.as_ref().unwrap().trim_start_matches("http://");
    let mut stranger = tokio::net::TcpStream::connect(address).await.unwrap();
    let endless = "POST /tidemark HTTP/1.1\nHost: x\nContent-Length: 1000000000\n\
                   Content-Type: Multipart/Form-Data; boundary=b\n\n--b\n\
                   Content-Disposition: form-data; name=\"key\"\n\nk\n--b\n\
                   Content-Disposition: form-data; name=\"file\"; filename=\"f\"\n\
                   Content-Type: a/b\n\nx";
    stranger.write_all(endless.replace('\n', "\r\n").as_bytes()).await.unwrap();
    let mut answer = [0; 12];
    let answered = tokio::time::timeout(Duration::from_secs(60), stranger.read_exact(&mut answer));
    answered.await.expect("it waits for the body").unwrap();
    assert_eq!(&answer, b"HTTP/1.1 501");
}

#[tokio::test]
async fn a_deletion_that_names_a_witness_needs_it() {
    let store = Fixture::start().await;
    let condition = format!("witness{}", node::bucket::ONLY_IF_PRESENT);
    let delete = async || {
        let keys = ["log/run", &condition].map(|key| Ok(key.into()));
        store
            .client
            .delete_stream(futures::stream::iter(keys).boxed())
            .try_collect::<Vec<_>>()
            .await
    };
    store.put("log/run", "", PutMode::Create).await.unwrap();
    assert!(delete().await.is_err());
    assert!(store.file("log/run").exists());

    store.put("witness", "", PutMode::Create).await.unwrap();
    delete().await.unwrap();
    assert!(!store.file("log/run").exists());
    assert!(store.file("witness").exists());
}

#[tokio::test]
async fn a_deletion_spares_a_copy_that_was_written_over_the_directory() {
    let store = Fixture::start().await;
    let witness = format!("witness{}", node::bucket::ONLY_IF_PRESENT);
    let manifest = format!("manifest{}", node::bucket::ONLY_IF_UNTOUCHED);
    let delete = async || {
        let keys = [&*witness, &manifest, "log/run"].map(|key| Ok(key.into()));
        let deleted = store.client.delete_stream(futures::stream::iter(keys).boxed());
        deleted.try_collect::<Vec<_>>().await
    };
    // As `cp -a` does. The kernel's clock for files moves in ticks.
    let copy_over = |key: &str| {
        let changed = |key| {
            std::fs::metadata(store.file(key)).map(|it| (it.ctime(), it.ctime_nsec())).unwrap()
        };
        loop {
            let file = std::fs::File::create(store.file(key)).unwrap();
            file.set_modified(std::time::UNIX_EPOCH).unwrap();
            if changed(key) > changed("witness") {
                break;
            }
        }
    };
    for key in ["log/run", "manifest", "witness"] {
        store.put(key, "", PutMode::Create).await.unwrap();
    }

    // The copy has come as far as the object.
    copy_over("log/run");
    delete().await.unwrap();
    assert!(store.file("log/run").exists());

    // It has passed over the object, which is the same in both, as `rsync` does.
    store.put("witness", "", PutMode::Overwrite).await.unwrap();
    copy_over("manifest");
    assert!(delete().await.is_err());
    assert!(store.file("log/run").exists());

    // The cluster's own next manifest is no hindrance.
    store.put("witness", "", PutMode::Overwrite).await.unwrap();
    store.put("manifest", "next", store.get("manifest").await.unwrap().1).await.unwrap();
    delete().await.unwrap();
    assert!(!store.file("log/run").exists());
}

#[tokio::test]
async fn requests_share_a_narrow_link_whose_bytes_are_counted() {
    const BYTES: usize = 500_000;
    let fixture = Fixture::start().await;
    let narrow = FaultChange {
        bytes_per_second: std::num::NonZeroU64::new(2_000_000),
        ..Default::default()
    };
    store::change_faults(&fixture.config, &narrow).await.unwrap();
    let (text, began) = ("x".repeat(BYTES), Instant::now());
    for put in join_all(["a", "b"].map(|key| fixture.put(key, &text, PutMode::Create))).await {
        put.unwrap();
    }
    for got in join_all(["a", "b"].map(|key| fixture.get(key))).await {
        assert!(got.unwrap().0 == text);
    }
    assert!(began.elapsed() > Duration::from_millis(950));
    let metrics = prometheus::TextEncoder.encode_to_string(&prometheus::gather()).unwrap();
    for direction in ["in", "out"] {
        let series = format!("tidemark_store_bytes_total{{direction=\"{direction}\"}} ");
        let count = metrics.lines().find_map(|line| line.strip_prefix(&series)).unwrap();
        assert!(count.parse::<usize>().unwrap() >= 2 * BYTES);
    }
}

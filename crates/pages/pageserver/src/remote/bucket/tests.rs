//! A shard's manifest, in a store in memory.

use std::time::{Duration, Instant};

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};

use super::*;
use crate::layer::LayerKind;
use crate::remote::lists::tests::layer;

#[tokio::test]
async fn a_repeated_write_is_recognised_and_a_rivals_deposes() {
    let bucket = Bucket::new(Arc::new(InMemory::new()), 0, Arc::new(Health::new()));
    let mut previous = Stored::default();
    for revision in 1..=2 {
        let by = |name: &str| Manifest { revision, uploader: name.into(), ..Manifest::default() };
        bucket.publish(&previous, by("first")).await.unwrap();
        assert!(bucket.publish(&previous, by("second")).await.is_err_and(|it| it.is::<Deposed>()));
        // As when the store's answer to the first write was lost.
        previous = bucket.publish(&previous, by("first")).await.unwrap();
    }
}

#[tokio::test]
async fn a_manifest_that_is_not_found_is_an_empty_one_only_if_nothing_came_after_it() {
    for (key, is_empty) in [
        ("pages/1/manifest", true),
        ("pages/0/1/layer", false),
        ("log/run", false),
        ("lake/head", false),
        (node::deed::KEY, false),
    ] {
        let bucket = Bucket::new(Arc::new(InMemory::new()), 0, Arc::new(Health::new()));
        bucket.put(&key.into(), Bytes::new()).await;
        assert_eq!(bucket.manifest(0).await.is_ok(), is_empty, "{key}");
    }
}

#[tokio::test]
async fn a_write_that_waits_is_a_problem_though_reads_are_answered() {
    let slow =
        ThrottleConfig { wait_put_per_call: Duration::from_secs(3600), ..Default::default() };
    let (store, health) = (ThrottledStore::new(InMemory::new(), slow), Arc::new(Health::new()));
    let (bucket, path) = (Bucket::new(Arc::new(store), 0, health.clone()), Path::from("a"));
    let in_a_minute = || health.silence_of_store(Instant::now() + Duration::from_secs(60));
    let mut put = Box::pin(bucket.put(&path, Bytes::new()));
    assert!(futures::poll!(&mut put).is_pending());
    bucket.get(&path).await;
    assert!(in_a_minute().is_some());
    drop(put);
    assert_eq!(in_a_minute(), None);
}

#[tokio::test]
async fn a_request_that_fails_is_a_problem_at_once_though_others_are_answered() {
    let health = Arc::new(Health::new());
    let bucket = Bucket::new(Arc::new(InMemory::new()), 0, health.clone());
    let fail = || async { Err::<(), _>(Error::Generic { store: "S3", source: "full".into() }) };
    let mut failing = Box::pin(bucket.until_answered(fail));
    assert!(futures::poll!(&mut failing).is_pending());
    bucket.get(&"a".into()).await;
    assert!(health.status().problem.is_some());
    drop(failing);
    assert_eq!(health.status().problem, None);
}

#[tokio::test]
async fn a_large_manifest_is_whole_for_any_reader_while_its_old_lists_are_deleted() {
    let store = Arc::new(InMemory::new());
    let open = || Bucket::new(store.clone(), 0, Arc::new(Health::new()));
    let (uploader, follower, mut stored) = (open(), open(), Stored::default());
    let delete = async |paths: Vec<Path>| {
        for path in paths {
            store.delete(&path).await.unwrap();
        }
    };
    let random = &mut rand::SeedableRng::seed_from_u64(1);
    for revision in 1..=60 {
        let mut next = Manifest { revision, ..Manifest::clone(&stored.manifest) };
        next.layers.push(layer(LayerKind::Changes, revision, 3000, random));
        next.layers.drain(..next.layers.len().saturating_sub(20));
        let rival = Manifest { uploader: "rival".into(), ..next.clone() };
        let previous = stored.clone();
        stored = uploader.publish(&previous, next).await.unwrap();
        assert!(open().publish(&previous, rival).await.is_err_and(|it| it.is::<Deposed>()));
        delete(uploader.unused_lists().await.unwrap()).await;
        assert!(uploader.list_lists().await.iter().all(|it| it.len() == stored.lists.len()));
        for reader in [&follower, &open()] {
            assert!(reader.manifest(0).await.unwrap().manifest == stored.manifest);
        }
    }
    assert!(!stored.lists.is_empty());

    delete(uploader.list_lists().await.concat()).await;
    assert!(open().manifest(0).await.is_err());
    for copy in LIST_COPIES {
        uploader.put_back_lists().await;
        delete(uploader.list(&format!("pages/0/{copy}")).await).await;
        assert!(open().manifest(0).await.unwrap().manifest == stored.manifest);
    }

    // After a restart, a replica has the manifest in its catalog, and not the bucket's lists.
    delete(uploader.list_lists().await.concat()).await;
    let vacancy = Unreadable::vacancy_of(&open().manifest(0).await.err().unwrap());
    let again = Manifest { revision: 100, ..Manifest::clone(&stored.manifest) };
    open().publish(&vacancy.unwrap().into(), again.clone()).await.unwrap();
    assert!(*open().manifest(0).await.unwrap().manifest == again);
}

//! Terms begin again after a restore, with the same secret and addresses. So a gateway must take
//! neither a position nor a backend by its term alone.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use testkit::{Cluster, patiently, try_connect, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::{restart_gateway_with, sqlstate};

const ONE_PRIMARY: [&str; 4] = ["--primaries", "1", "--query-nodes", "0"];

#[tokio::test]
async fn positions_are_told_only_to_those_who_name_both_the_epoch_and_the_term() {
    let cluster = Cluster::start_with(&ONE_PRIMARY).await;
    let (config, term) = (cluster.config(), cluster.leader().await.term.unwrap().0);
    let first_position = async |epoch, term| {
        let (primary, path) = (config.member("primary-1")?, format!("/gate/{epoch}/{term}"));
        anyhow::Ok(node::admin::open_stream(&config, primary, &path).await?.read_u64().await?)
    };
    let epoch = config.epoch.0;
    patiently("a position", first_position(epoch, term)).await.unwrap();
    patiently("a refusal", first_position(epoch + 1, term)).await.unwrap_err();
    patiently("a refusal", first_position(epoch, term + 1)).await.unwrap_err();
}

/// Stands before the primary's backends, and can make them seem to be of the next epoch.
#[derive(Default)]
struct Disguise {
    is_on: AtomicBool,
    challenges: AtomicUsize,
    answers: AtomicUsize,
}

impl Disguise {
    async fn pass(self: Arc<Self>, mut gateway: TcpStream, to: String) -> io::Result<()> {
        let mut primary = TcpStream::connect(to).await?;
        if self.is_on.load(SeqCst) {
            let length = gateway.read_u32().await?;
            primary.write_u32(length).await?;
            tokio::io::copy(&mut (&mut gateway).take(u64::from(length) - 4), &mut primary).await?;
            let (kind, length) = (primary.read_u8().await?, primary.read_u32().await?);
            let mut body = vec![0; length as usize - 4];
            primary.read_exact(&mut body).await?;
            // The request's code, and then the epoch in eight bytes.
            body[11] += 1;
            gateway.write_all(&[&[kind][..], &length.to_be_bytes(), &body].concat()).await?;
            self.challenges.fetch_add(1, SeqCst);
            gateway.read_u8().await?;
            self.answers.fetch_add(1, SeqCst);
            return Ok(());
        }
        tokio::io::copy_bidirectional(&mut gateway, &mut primary).await.map(drop)
    }
}

#[tokio::test]
async fn a_backend_of_the_same_term_in_another_epoch_is_not_taken() {
    let cluster = Cluster::start_with(&ONE_PRIMARY).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let disguise = Arc::<Disguise>::default();
    let _gateway = restart_gateway_with(&cluster, |primary| {
        let proxy = listener.local_addr().unwrap().to_string();
        let (to, disguise) = (std::mem::replace(&mut primary.address, proxy), disguise.clone());
        tokio::spawn(async move {
            while let Ok((gateway, _)) = listener.accept().await {
                tokio::spawn(disguise.clone().pass(gateway, to.clone()));
            }
        });
    })
    .await;
    let url = cluster.url();
    wait_until("a login through the proxy", async || try_connect(&url).await.is_ok()).await;

    disguise.is_on.store(true, SeqCst);
    let refusal = patiently("a refusal", try_connect(&url)).await.unwrap_err();
    assert_eq!(disguise.answers.load(SeqCst), 0, "the gateway has answered a challenge");
    assert!(disguise.challenges.load(SeqCst) > 0);
    assert_eq!(sqlstate(&refusal), "57P03");
}

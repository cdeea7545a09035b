use tokio::io::AsyncWriteExt;

use super::*;

const ECHO: Protocol = Protocol { name: "echo", version: 1, frame_bytes_max: 1 << 20 };

type Ends = Result<(Sender, Receiver), Error>;

fn member(cluster: u64, secret: &str) -> Credentials {
    Credentials {
        cluster: ClusterId(cluster),
        epoch: Default::default(),
        secret: Secret::new(secret),
        tls: Tls::default(),
        server: Some(Server { name: "echo-1".into(), shard: 0 }),
    }
}

async fn listen() -> (String, impl Future<Output = Ends>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (address, async move { accept(listener.accept().await?.0, &member(1, "open"), ECHO).await })
}

async fn meet(client: Credentials, protocol: Protocol) -> (Ends, Ends) {
    let (address, server) = listen().await;
    tokio::join!(connect(&address, &client, protocol), server)
}

#[tokio::test]
async fn members_exchange_frames_up_to_the_limit() {
    let (client, server) = meet(member(1, "open"), ECHO).await;
    let ((mut sender, _), (_server_sender, mut receiver)) = (client.unwrap(), server.unwrap());
    let large = "x".repeat(900_000);
    let (sent, received) = tokio::join!(sender.send(&large), receiver.receive::<String>());
    sent.unwrap();
    assert_eq!(received.unwrap(), large);
    assert!(matches!(sender.send(&large.repeat(2)).await, Err(Error::Oversized { .. })));
    drop(sender);
    assert!(matches!(receiver.receive::<String>().await, Err(Error::Closed)));
}

#[tokio::test]
async fn strangers_are_refused_by_name() {
    assert!(matches!(meet(member(2, "open"), ECHO).await.1, Err(Error::OtherCluster { .. })));
    assert!(matches!(meet(member(1, "guess"), ECHO).await.1, Err(Error::WrongSecret)));
    let newer = Protocol { version: 2, ..ECHO };
    assert!(matches!(meet(member(1, "open"), newer).await.1, Err(Error::OtherProtocol { .. })));
}

#[tokio::test]
async fn both_ends_refuse_a_connection_that_is_meant_for_another_node_or_shard() {
    for (name, shard) in [("echo-2", 0), ("echo-1", 1)] {
        let server = Some(Server { name: name.into(), shard });
        let ends = meet(Credentials { server, ..member(1, "open") }, ECHO).await;
        assert!(matches!(ends, (Err(Error::OtherNode { .. }), Err(Error::OtherNode { .. }))));
    }
}

#[tokio::test]
async fn noise_is_an_error() {
    for (noise, expected) in
        [(&b"GET / HTTP/1.1\r\n"[..], "over the limit"), (b"\x01\0\0\0abcde", "checksum")]
    {
        let (address, server) = listen().await;
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(noise).await.unwrap();
        let error = server.await.err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn inside_tls_only_the_clusters_own_authority_is_believed() {
    let encrypting = || {
        let config = tls::TlsConfig { on_loopback: true, ..tls::TlsConfig::generate(&[]).unwrap() };
        Credentials { tls: Some(config).try_into().unwrap(), ..member(1, "open") }
    };
    let ours = encrypting();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let server = async || accept(listener.accept().await?.0, &ours, ECHO).await;

    let (client, served) = tokio::join!(connect(&address, &ours, ECHO), server());
    let ((mut sender, _receiver), (_sender, mut receiver)) = (client.unwrap(), served.unwrap());
    let large = "x".repeat(900_000);
    let (sent, received) = tokio::join!(sender.send(&large), receiver.receive::<String>());
    assert!(sent.is_ok() && received.unwrap() == large);
    drop(sender);
    assert!(matches!(receiver.receive::<String>().await, Err(Error::Closed)));

    for stranger in [encrypting(), member(1, "open")] {
        let (client, served) = tokio::join!(connect(&address, &stranger, ECHO), server());
        assert!(client.is_err() && served.is_err());
    }
}

//! A gateway whose leader is on another machine.

use std::time::Duration;

use futures::future::join_all;
use testkit::{Cluster, wait_until};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::{connect_many, gauge, restart_gateway_with};

const DELAY: Duration = Duration::from_millis(50);

async fn pass_on_late(gateway: TcpStream, address: String) -> std::io::Result<()> {
    let ((mut requests, mut to_gateway), (mut replies, mut to_primary)) =
        (gateway.into_split(), TcpStream::connect(address).await?.into_split());
    tokio::spawn(async move { tokio::io::copy(&mut replies, &mut to_gateway).await });
    let mut bytes = Vec::with_capacity(64 << 10);
    while requests.read_buf(&mut bytes).await? > 0 {
        tokio::time::sleep(DELAY).await;
        to_primary.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}

#[tokio::test]
async fn turns_are_added_for_the_requests_on_the_wire_and_go_with_them() {
    let cluster = Cluster::start_with(&["--primaries", "1", "--query-nodes", "0"]).await;
    let listener = TcpListener::bind("127.0.0.2:0").await.unwrap();
    let mut address = listener.local_addr().unwrap().to_string();
    let _gateway =
        restart_gateway_with(&cluster, |it| std::mem::swap(&mut it.address, &mut address)).await;
    tokio::spawn(async move {
        while let Ok((gateway, _)) = listener.accept().await {
            tokio::spawn(pass_on_late(gateway, address.clone()));
        }
    });
    cluster.wait_until_whole().await;

    let clients = connect_many(&cluster, 40).await;
    let keep_asking = async |client: &tokio_postgres::Client| {
        while client.batch_execute("SELECT 1").await.is_ok() {}
    };
    let travelling = async || gauge(&cluster, "travelling_turns").await;
    tokio::select! {
        _ = join_all(clients.iter().map(keep_asking)) => panic!("the sessions have ended"),
        () = wait_until("turns to be added", async || travelling().await > 0) => {}
    }
    wait_until("those turns to go", async || travelling().await == 0).await;
}

//! Passes psql's connections on to a server, and shows each of its statements to an observer first.

use std::io;
use std::pin::pin;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;

/// Serves until `end`. The observer may give a statement to send in place of the one that it saw.
pub async fn serve(
    listener: &TcpListener,
    server: &str,
    end: impl Future,
    observer: impl AsyncFnMut(&str) -> Option<String>,
) {
    let (mut end, observer) = (pin!(end), Mutex::new(observer));
    // At `\connect`, psql opens its next connection before it closes the last.
    let mut connections = FuturesUnordered::new();
    loop {
        tokio::select! {
            Ok((client, _)) = listener.accept() => connections.push(relay(client, server, &observer)),
            Some(_) = connections.next() => {}
            _ = &mut end => return,
        }
    }
}

async fn relay(
    mut client: TcpStream,
    server: &str,
    observer: &Mutex<impl AsyncFnMut(&str) -> Option<String>>,
) -> io::Result<()> {
    let mut server = TcpStream::connect(server).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let ((mut requests, mut to_client), (mut replies, mut to_server)) =
        (client.split(), server.split());
    let forward = async {
        // Only the first message has no tag.
        let mut tag = None;
        loop {
            let mut body = vec![0; requests.read_u32().await? as usize - 4];
            requests.read_exact(&mut body).await?;
            if let (Some(b'Q'), Ok(sql)) = (tag, str::from_utf8(&body))
                && let Some(other) = observer.lock().await(sql.trim_end_matches('\0')).await
            {
                body = (other + "\0").into_bytes();
            }
            let length = (body.len() as u32 + 4).to_be_bytes();
            to_server.write_all(&[tag.as_slice(), &length, &body].concat()).await?;
            tag = Some(requests.read_u8().await?);
        }
    };
    tokio::select! {
        outcome = forward => outcome,
        outcome = tokio::io::copy(&mut replies, &mut to_client) => outcome.map(drop),
    }
}

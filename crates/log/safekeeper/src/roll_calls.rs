//! Answers gateways' roll calls, on a thread that never waits for the disk.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use logclient::protocol::{ROLL_CALL_GREETING, ROLL_CALL_PROTOCOL};
use quorum::Allegiance;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::runtime::Builder;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;
use wire::lobby::Visitor;
use wire::{Receiver, Sender};

use crate::serve::{QUEUED_REPLIES_MAX, Server};

/// The engine sets it before it carries out any effect, so it is never behind a vote or an acknowledgement.
pub type Allegiances = watch::Receiver<Option<Allegiance>>;

/// The thread ends when the last clone of this is dropped.
#[derive(Clone)]
pub struct Answerer(mpsc::UnboundedSender<(std::net::TcpStream, Visitor)>);

impl Answerer {
    pub fn start(server: Arc<Server>, allegiances: Allegiances) -> io::Result<Answerer> {
        // The lobby bounds it.
        let (answerer, mut callers) = mpsc::unbounded_channel::<(_, Visitor)>();
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let serve = async move {
            while let Some((socket, visitor)) = callers.recv().await {
                let (server, allegiances) = (server.clone(), allegiances.clone());
                tokio::spawn(visitor.clone().unless_thrown_out(async move {
                    let stream = TcpStream::from_std(socket).ok()?;
                    let handle = |sender, receiver| answer(&server, &allegiances, sender, receiver);
                    let (credentials, protocols) = (&server.credentials, [ROLL_CALL_PROTOCOL]);
                    wire::serve_one(stream, visitor, credentials, &protocols, &[], handle).await;
                    Some(())
                }));
            }
        };
        std::thread::Builder::new()
            .name("roll-calls".into())
            .spawn(move || runtime.block_on(serve))?;
        Ok(Answerer(answerer))
    }

    /// Gives back a connection that is for something else. The engine's poller stands still during a sync, so it must not keep this one.
    pub async fn take(&self, mut stream: TcpStream, visitor: &Visitor) -> Option<TcpStream> {
        let mut first = [0];
        timeout(wire::HANDSHAKE_TIMEOUT, stream.peek(&mut first)).await.ok()?.ok()?;
        if first != ROLL_CALL_GREETING {
            return Some(stream);
        }
        stream.read_u8().await.ok()?;
        self.0.send((stream.into_std().ok()?, visitor.clone())).ok();
        None
    }
}

async fn answer(
    server: &Server,
    allegiances: &Allegiances,
    sender: Sender,
    mut receiver: Receiver,
) -> Result<()> {
    liveness::keep_alive(&sender);
    server.expect_own_name(&mut receiver).await?;
    let (answers, outbox) = mpsc::channel(QUEUED_REPLIES_MAX);
    let calls = async {
        loop {
            let number: u64 = match receiver.receive().await {
                Err(wire::Error::Closed) => return Ok(()),
                number => number?,
            };
            // It fails once the engine has ended, and another may vote in its place.
            allegiances.has_changed()?;
            let allegiance = allegiances.borrow().clone();
            answers.send((Instant::now(), (number, allegiance))).await?;
        }
    };
    tokio::select! {
        biased;
        ended = calls => ended,
        ended = server.send_replies(sender, outbox) => ended,
    }
}

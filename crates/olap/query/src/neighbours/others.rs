//! Asks the other query nodes about their sessions, and answers them. Both sides prove the cluster's secret.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use node::Member;
use node::lobby::Visitor;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::timeout;
use types::{Error, Result, SqlState};

use crate::protocol::frontend::SESSIONS_PACKET;
use crate::server::Server;
use crate::sessions::Listed;
use crate::statistics::{Entry, Key};

const PROTOCOL: wire::Protocol =
    wire::Protocol { name: "sessions", version: 1, frame_bytes_max: 16 << 20 };
const ANSWER_WITHIN: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Question {
    Sessions,
    Statements,
    /// The node that asks has checked the right to stop that role's sessions.
    Signal {
        process: u32,
        role: u32,
        terminates: bool,
    },
}

#[derive(Default, Serialize, Deserialize)]
pub struct Answer {
    pub sessions: Vec<Listed>,
    pub statements: Vec<(Key, Entry)>,
    pub is_signalled: bool,
}

impl Server {
    fn answer(&self, question: Question) -> Answer {
        let mut answer = Answer::default();
        match question {
            Question::Sessions => answer.sessions = self.sessions.list(&self.name),
            Question::Statements => answer.statements = self.statistics.all(),
            Question::Signal { process, role, terminates } => {
                answer.is_signalled = self.sessions.signal(process, role, terminates)
            }
        }
        answer
    }

    /// A node that is down has no sessions. One that has just fallen silent fails this, until it counts as down.
    pub(super) async fn ask_all(&self, question: Question) -> Result<Vec<Answer>> {
        let ask = async |member: &Member| {
            let credentials = self.cluster.credentials_at(member);
            let exchange = async {
                let address = &member.address;
                let (mut sender, mut receiver) =
                    wire::connect_after(SESSIONS_PACKET, address, &credentials, PROTOCOL).await?;
                sender.send(&question).await?;
                receiver.receive::<Answer>().await
            };
            match timeout(ANSWER_WITHIN, exchange).await {
                Ok(answer) => Ok(answer.ok()),
                Err(_) => Err(SqlState::CONNECTION_FAILURE
                    .error(format!("{} does not tell of its sessions: try again", member.name))),
            }
        };
        let others = join_all(self.peers.others().iter().map(ask)).await.into_iter();
        std::iter::once(Ok(self.answer(question)))
            .chain(others.filter_map(Result::transpose))
            .collect()
    }

    /// For a function of a query, which cannot wait in any other way. The sessions' threads do the asking.
    pub(super) fn ask_all_in_place(
        self: &Arc<Self>,
        sessions_threads: &Handle,
        question: Question,
    ) -> Result<Vec<Answer>> {
        let (server, (tell, answers)) = (self.clone(), std::sync::mpsc::channel());
        quota::unowned(|| {
            sessions_threads.spawn(async move { tell.send(server.ask_all(question).await).ok() })
        });
        answers.recv_timeout(2 * ANSWER_WITHIN).map_err(Error::internal)?
    }
}

pub async fn serve(server: Arc<Server>, socket: TcpStream, visitor: Visitor) {
    let (mut sender, mut receiver) = match wire::accept(socket, &server.credentials, PROTOCOL).await
    {
        Ok(connection) => connection,
        Err(error) => return visitor.refuse(error),
    };
    visitor.admit();
    let reply = async { sender.send(&server.answer(receiver.receive().await?)).await };
    timeout(ANSWER_WITHIN, reply).await.ok();
}

//! The side of the node that has the session.

use std::fmt;
use std::sync::Arc;

use anyhow::bail;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::buffer::Buffer;
use datafusion::arrow::ipc::reader::StreamDecoder;
use datafusion::execution::SessionState;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use node::Member;
use sql::{Errand, Helpers, Scatter, Share};
use tokio::time::{Instant, timeout_at};
use types::{Error, Result};

use super::{PROTOCOL, PULSE, Reply, Request, Statement};
use crate::metrics::METRICS;
use crate::protocol::frontend::SHARE_PACKET;
use crate::server::Server;
use crate::session::Scattering;
use crate::tables::Tables;

pub struct Asking {
    server: Arc<Server>,
    members: Arc<[Member]>,
    tables: Tables,
    session: Arc<sql::Session>,
}

impl Asking {
    /// `None` if the statement is to stay on this node.
    pub fn scatter(
        server: &Arc<Server>,
        tables: &Tables,
        session: &Arc<sql::Session>,
    ) -> Option<Scatter> {
        let (members, own) = server.peers.now()?;
        let is_by_page = match Scattering::of(&session.settings) {
            Scattering::Off => return None,
            Scattering::On => false,
            Scattering::Always => true,
        };
        let threads = server.engine.threads_for(usize::MAX);
        let (server, tables, session) = (server.clone(), tables.clone(), session.clone());
        let helpers = Arc::new(Asking { server, members, tables, session });
        Some(Scatter { own: Share { is_by_page, ..own }, threads, helpers })
    }

    fn statement(&self) -> Statement {
        let session = &self.session;
        Statement {
            release: env!("CARGO_PKG_VERSION").to_owned(),
            position: self.tables.reading.position(),
            who: self.tables.identity().clone(),
            user: session.user.clone(),
            database: session.database.clone(),
            search_path: session.search_path.clone(),
            process: session.process,
            transaction_start: session.transaction_start,
            statement_start: session.statement_start,
            settings: session.settings.clone(),
        }
    }
}

impl Helpers for Asking {
    fn ask(&self, errand: Arc<Errand>, share: Share) -> BoxStream<'static, Result<RecordBatch>> {
        let Member { name, address, .. } = self.members[share.node].clone();
        let request = Request { statement: self.statement().into(), errand, share };
        let credentials = self.server.cluster.credentials_at(&self.members[request.share.node]);
        let open = async move {
            let (mut sender, receiver) =
                wire::connect_after(SHARE_PACKET, &address, &credentials, PROTOCOL).await?;
            sender.send(&request).await?;
            let (decoder, unread, pulse_at) =
                (StreamDecoder::new(), Buffer::default(), Instant::now() + PULSE);
            let answer = Answer { sender, receiver, decoder, unread, pulse_at };
            anyhow::Ok(stream::try_unfold(answer, Answer::next))
        };
        let failed = move |error: anyhow::Error| {
            METRICS.shares.with_label_values(&["failed"]).inc();
            tracing::debug!("{name} has not given its share: {error:#}");
            Error::internal(error)
        };
        open.try_flatten_stream().map_err(failed).boxed()
    }

    fn planner(&self, threads: usize) -> &SessionState {
        self.server.engine.planner(threads)
    }

    fn note_taken_back(&self) {
        METRICS.shares.with_label_values(&["taken_back"]).inc();
    }
}

struct Answer {
    sender: wire::Sender,
    receiver: wire::Receiver,
    decoder: StreamDecoder,
    unread: Buffer,
    pulse_at: Instant,
}

impl Answer {
    async fn next(mut self) -> anyhow::Result<Option<(RecordBatch, Answer)>> {
        loop {
            if let Some(batch) = self.decoder.decode(&mut self.unread)? {
                return Ok(Some((batch, self)));
            }
            if Instant::now() >= self.pulse_at {
                self.pulse_at = Instant::now() + PULSE;
                self.sender.send(&()).await?;
            }
            let Ok(reply) = timeout_at(self.pulse_at, self.receiver.receive()).await else {
                continue;
            };
            match reply? {
                Reply::Rows(bytes) => self.unread = bytes.into(),
                Reply::Complete => break,
                Reply::Failed(why) => bail!(why),
            }
        }
        self.decoder.finish()?;
        METRICS.shares.with_label_values(&["received"]).inc();
        Ok(None)
    }
}

impl fmt::Debug for Asking {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} query nodes", self.members.len())
    }
}

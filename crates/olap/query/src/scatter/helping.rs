//! The side of a node that computes a share for another.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::ipc::writer::StreamWriter;
use futures::TryStreamExt;
use node::lobby::Visitor;
use quota::{Holder, Work};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::{PROTOCOL, Reply, Request, SILENCE_MAX, Statement};
use crate::choice::Choice;
use crate::engine::Queue;
use crate::engine::work::{apart, in_place};
use crate::metrics::METRICS;
use crate::neighbours::Neighbours;
use crate::server::Server;
use crate::session::Settings;
use crate::tables::Tables;
use crate::tail::without_dead_bytes;

const POSITION_WAIT_MAX: Duration = Duration::from_secs(5);
const REPLY_BYTES_MAX: usize = 1 << 20;

/// Each share has a holder of memory, which sessions must not run out of.
static OPEN_SHARES: Semaphore = Semaphore::const_new(1024);

pub async fn serve(server: Arc<Server>, socket: TcpStream, visitor: Visitor) {
    let (mut sender, mut receiver) = match wire::accept(socket, &server.credentials, PROTOCOL).await
    {
        Ok(connection) => connection,
        Err(error) => return visitor.refuse(error),
    };
    visitor.admit();
    let (Ok(_open), Some(memory)) = (OPEN_SHARES.try_acquire(), Holder::new()) else { return };
    let serving = async {
        let Ok(Ok(request)) = timeout(SILENCE_MAX, receiver.receive()).await else { return };
        let helping = async {
            let last = match help(&server, request, &memory, &mut sender).await {
                Ok(()) => Reply::Complete,
                Err(error) => Reply::Failed(format!("{error:#}")),
            };
            // It is the other's to close. With a pulse unread here, that would cut the reply short.
            if sender.send(&last).await.is_ok() {
                std::future::pending().await
            }
        };
        let wanted =
            async { while let Ok(Ok(())) = timeout(SILENCE_MAX, receiver.receive()).await {} };
        tokio::select! {
            () = helping => {}
            () = wanted => {}
        }
    };
    in_place(Work::careful(memory.clone()), serving).await.ok();
}

async fn help(
    server: &Arc<Server>,
    Request { statement, errand, share }: Request,
    memory: &Arc<Holder>,
    sender: &mut wire::Sender,
) -> Result<()> {
    let (tables, planning) = server.stand_in_for(&statement).await?;
    let running = Arc::new(planning.unconsulted());

    let work = (errand.clone(), tables.clone(), planning.clone());
    let resolved = apart(memory, move || work.0.resolve(&work.1, &work.2)).await?;
    let (choice, now) = (Choice::Exactly(statement.position), Instant::now());
    server.positions.load(choice, &tables.reading, &tables.missing(), now, now).await?;
    let work = (server.clone(), tables.clone(), running.clone());
    let plan = move || {
        let (engine, tables, running) = (&work.0.engine, &work.1, &work.2);
        tables.take_in_missing()?;
        let logical = errand.plan(resolved, &share, &planning, running)?;
        let planner = engine.planner(engine.threads_for(logical.rows));
        Ok((Handle::current().block_on(logical.physical(planner))?, logical.rows))
    };
    let (plan, rows) = apart(memory, plan).await?;

    let check = || {
        ensure!(!running.was_consulted(), "it needs what only the session's own node has");
        Ok(())
    };
    let mut writer = StreamWriter::try_new(Vec::new(), &plan.schema())?;
    let mut batches =
        server.engine.run(plan, rows, (statement.who.role, Queue::OfShares), memory.clone(), drop);
    while let Some(batch) = batches.try_next().await? {
        check()?;
        writer.write(&compact(batch)?)?;
        let mut bytes = Bytes::from(std::mem::take(writer.get_mut()));
        while !bytes.is_empty() {
            sender.send(&Reply::Rows(bytes.split_to(bytes.len().min(REPLY_BYTES_MAX)))).await?;
        }
    }
    check()?;
    writer.finish()?;
    sender.queue(&Reply::Rows(writer.into_inner()?.into()))?;
    METRICS.shares.with_label_values(&["given"]).inc();
    Ok(())
}

fn compact(batch: RecordBatch) -> Result<RecordBatch> {
    if batch.num_columns() == 0 {
        return Ok(batch);
    }
    let (schema, columns, _) = batch.into_parts();
    Ok(RecordBatch::try_new(schema, columns.into_iter().map(without_dead_bytes).collect())?)
}

impl Server {
    /// The tables and the session as the statement's own node has them. The role's privileges are
    /// checked here again, by this node's newest catalog.
    async fn stand_in_for(&self, statement: &Statement) -> Result<(Tables, Arc<sql::Session>)> {
        ensure!(statement.release == env!("CARGO_PKG_VERSION"), "it is of another release");
        let deadline = Instant::now() + POSITION_WAIT_MAX;
        let reading = self.positions.anothers(statement.position, deadline).await?;
        let settings = Settings::of_another_node(statement.settings.clone(), self.version.0)?;
        let catalog = self.positions.available()?.catalog.clone();
        let neighbours = Neighbours::new(None, &statement.who, settings.role(), catalog)?;
        let login = statement.who.names(&neighbours.catalog).0.clone();
        let tables = Tables::new(self.files.clone(), reading, neighbours, &settings)?;
        let session = sql::Session {
            zone: settings.zone().clone(),
            collation: sql::Catalog::definitions(&tables).default_collation.clone(),
            search_path: statement.search_path.clone(),
            user: statement.user.clone(),
            login,
            database: statement.database.clone(),
            process: statement.process,
            transaction_start: statement.transaction_start,
            statement_start: statement.statement_start,
            position: statement.position.to_string(),
            settings: statement.settings.clone(),
            ..Default::default()
        };
        Ok((tables, session.into()))
    }
}

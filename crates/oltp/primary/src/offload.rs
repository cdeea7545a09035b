//! Runs a backend's query on a query node, as that backend's role. The shim's end is `errand.c`.

use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::TryStreamExt;
use node::{ClusterConfig, Member, Role, Tls};
use shim::offload::{OFFLOAD_END, OFFLOAD_NULL, OFFLOAD_REFUSAL, OFFLOAD_SOCKET};
use shim::pooling::GATEWAY_KEY_PURPOSE;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufWriter};
use tokio::net::UnixStream;
use tokio::net::unix::WriteHalf;
use tokio::task::JoinSet;
use tokio_postgres::types::{FromSql, Type};
use tokio_postgres::{Client, Config};
use tokio_util::task::AbortOnDropHandle;

/// For a login, and for a machine that has fallen silent.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const CANCEL_EVERY: Duration = Duration::from_millis(100);
const BUFFER_BYTES: usize = 1 << 16;

/// These override what a role or a database has stored. The primary runs what the engine refuses, and keeps the time itself.
const SESSION: &str = "-c search_path=pg_catalog -c tidemark.read_at=latest -c tidemark.fallback=off \
    -c statement_timeout=0 -c default_transaction_isolation=read\\ committed";

type Backend<'a> = BufWriter<WriteHalf<'a>>;

struct Errand {
    database: String,
    login: String,
    sql: String,
    /// The oids that the backend expects of its columns.
    types: Vec<u32>,
    options: String,
}

/// Before the directory is given to PostgreSQL's user.
pub fn start(data_dir: &Path, cluster: ClusterConfig) -> Result<AbortOnDropHandle<()>> {
    let listener = crate::sockets::listen(data_dir, OFFLOAD_SOCKET)?;
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        let mut errands = JoinSet::new();
        for turn in 0.. {
            while errands.try_join_next().is_some() {}
            match listener.accept().await {
                Ok((backend, _)) => drop(errands.spawn(serve(backend, cluster.clone(), turn))),
                Err(_) => node::bucket::retry::pause().await,
            }
        }
    })))
}

async fn serve(mut backend: UnixStream, cluster: ClusterConfig, turn: usize) -> Result<()> {
    let (mut input, output) = backend.split();
    let mut request = vec![0; input.read_u32_le().await? as usize];
    input.read_exact(&mut request).await?;
    let mut output = BufWriter::with_capacity(BUFFER_BYTES, output);
    let run = async {
        let errand = Errand::parse(&request).context("it is not in UTF8")?;
        let client = errand.connect_to_any(&cluster, turn).await?;
        let outcome = tokio::select! {
            outcome = errand.relay(&client, &mut output) => outcome,
            // A backend says nothing more, so its statement has been cancelled.
            _ = input.read_u8() => Err(anyhow!("it was cancelled")),
        };
        if outcome.is_err() {
            tokio::spawn(abandon(client, cluster.tls.clone()));
        }
        outcome
    };
    match run.await {
        Ok(()) => output.write_i32_le(OFFLOAD_END).await?,
        Err(error) => {
            let of_node = error.downcast_ref().and_then(tokio_postgres::Error::as_db_error);
            let why = of_node.map_or_else(|| format!("{error:#}"), |it| it.message().to_owned());
            output.write_i32_le(OFFLOAD_REFUSAL).await?;
            send(&mut output, Some(why.as_bytes())).await?;
        }
    }
    Ok(output.flush().await?)
}

/// A cancel that comes between a query's `Parse` and its `Execute` does nothing.
async fn abandon(client: Client, tls: Tls) {
    let mut is_idle = pin!(client.check_connection());
    while tokio::time::timeout(CANCEL_EVERY, &mut is_idle).await.is_err() {
        node::sql::cancel(client.cancel_token(), tls.clone()).await.ok();
    }
}

impl Errand {
    fn parse(request: &[u8]) -> Option<Errand> {
        let items = Vec::from_iter(str::from_utf8(request).ok()?.split_terminator('\0'));
        let [database, login, sql, types, settings @ ..] = &items[..] else { return None };
        let mut options = SESSION.to_owned();
        for [name, value] in settings.as_chunks().0 {
            let escaped = String::from_iter(value.chars().flat_map(|it| ['\\', it]));
            options += &format!(" -c {name}={escaped}");
        }
        let types = types.split_whitespace().map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let [database, login, sql] = [database, login, sql].map(|it| it.to_string());
        Some(Errand { database, login, sql, types, options })
    }

    async fn connect_to_any(&self, cluster: &ClusterConfig, turn: usize) -> Result<Client> {
        let (nodes, mut failure) =
            (node::roster::with_role(cluster, Role::Query), anyhow!("there is no query node"));
        for node in nodes.iter().cycle().skip(turn % nodes.len().max(1)).take(nodes.len()) {
            match self.connect(cluster, node).await {
                Ok(client) => return Ok(client),
                Err(error) => failure = error.context(format!("{} does not answer", node.name)),
            }
        }
        Err(failure)
    }

    async fn connect(&self, cluster: &ClusterConfig, node: &Member) -> Result<Client> {
        let mut login: Config = cluster.postgres.url(&node.address).parse()?;
        login.user(&self.login).dbname(&self.database).options(&self.options);
        login.password(cluster.secret.derive(GATEWAY_KEY_PURPOSE).reveal());
        login.application_name(shim::OPERATOR_APPLICATION);
        login
            .keepalives_idle(SILENCE_MAX / 2)
            .keepalives_interval(SILENCE_MAX / 10)
            .tcp_user_timeout(SILENCE_MAX);
        Ok(tokio::time::timeout(SILENCE_MAX, node::sql::connect(&login, &cluster.tls)).await??)
    }

    async fn relay(&self, client: &Client, backend: &mut Backend<'_>) -> Result<()> {
        let query = client.prepare(&self.sql).await?;
        let types = Vec::from_iter(query.columns().iter().map(|it| it.type_().oid()));
        ensure!(types == self.types, "the query node gives other types");
        let mut rows = pin!(client.query_raw(&query, [0; 0]).await?);
        while let Some(row) = rows.try_next().await? {
            for column in 0..row.len() {
                send(backend, row.try_get::<_, Option<Binary>>(column)?.map(|it| it.0)).await?;
            }
        }
        Ok(())
    }
}

async fn send(backend: &mut Backend<'_>, value: Option<&[u8]>) -> std::io::Result<()> {
    backend.write_i32_le(value.map_or(OFFLOAD_NULL, |it| it.len() as i32)).await?;
    backend.write_all(value.unwrap_or_default()).await
}

/// A value of any type, as it came.
struct Binary<'a>(&'a [u8]);

impl<'a> FromSql<'a> for Binary<'a> {
    fn from_sql(
        _: &Type,
        bytes: &'a [u8],
    ) -> Result<Self, Box<dyn std::error::Error + Sync + Send>> {
        Ok(Binary(bytes))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

//! Takes connections, and decides who has a session: PostgreSQL's roles as they are now.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use datafusion::execution::SessionState;
use node::ClusterConfig;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use types::{Error, Result, SqlState};

use crate::metrics::METRICS;
use crate::positions::Positions;
use crate::protocol::backend::{Authentication, Output, Severity};
use crate::protocol::frontend::{Body, CancelKey, Input, LOGIN_BYTES_MAX, Opening, violation};
use crate::protocol::scram::{self, Exchange, Verifier};
use crate::session::{Session, Settings};
use crate::system_catalogs::SystemCatalogs;
use crate::tables::Identity;

const SESSIONS_MAX: usize = 4096;
/// Connections beyond the sessions: those that are logging in, or cancelling.
const NEWCOMERS_MAX: usize = 4096;
const LOGIN_TIME_MAX: Duration = Duration::from_secs(30);

/// What all sessions share.
pub struct Server {
    pub positions: Arc<Positions>,
    pub engine: SessionState,
    pub catalogs: SystemCatalogs,
    cluster: ClusterConfig,
    cancels: Mutex<HashMap<CancelKey, Arc<Notify>>>,
}

/// A session's place among the others.
pub struct Seat {
    pub server: Arc<Server>,
    pub cancel: Arc<Notify>,
    pub key: CancelKey,
}

impl Server {
    pub fn new(
        cluster: ClusterConfig,
        positions: Arc<Positions>,
        engine: SessionState,
        catalogs: SystemCatalogs,
    ) -> Server {
        Server { positions, engine, catalogs, cluster, cancels: Mutex::default() }
    }

    pub async fn serve(self: Arc<Self>, listener: std::net::TcpListener) -> anyhow::Result<()> {
        let listener = TcpListener::from_std(listener)?;
        let room = Arc::new(Semaphore::new(SESSIONS_MAX + NEWCOMERS_MAX));
        loop {
            let permit = room.clone().acquire_owned().await?;
            match listener.accept().await {
                Ok((socket, _)) => {
                    let server = self.clone();
                    tokio::spawn(async move {
                        server.connect(socket).await;
                        drop(permit);
                    });
                }
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }

    async fn connect(self: Arc<Self>, socket: TcpStream) {
        let _ = socket.set_nodelay(true);
        // A client whose machine has gone must not hold a position for ever.
        let _ = socket2::SockRef::from(&socket)
            .set_tcp_keepalive(&socket2::TcpKeepalive::new().with_time(Duration::from_secs(60)));
        let (reading, writing) = socket.into_split();
        let (mut input, mut output) = (Input::new(reading), Output::new(writing));
        match timeout(LOGIN_TIME_MAX, self.log_in(&mut input, &mut output)).await {
            Ok(Ok(Some((seat, identity, settings)))) => {
                Session::new(seat, identity, settings, output).run(input).await
            }
            Ok(Err(error)) => {
                METRICS.errors.with_label_values(&[error.code.0]).inc();
                output.report(Severity::Fatal, &error);
                let _ = timeout(LOGIN_TIME_MAX, output.flush()).await;
            }
            Ok(Ok(None)) | Err(_) => {}
        }
    }

    /// `None` if the client came only to cancel.
    async fn log_in(
        self: &Arc<Self>,
        input: &mut Input,
        output: &mut Output,
    ) -> Result<Option<(Seat, Identity, Settings)>> {
        let Some(mut parameters) = self.read_startup(input, output).await? else { return Ok(None) };
        let refusal = SqlState::INVALID_AUTHORIZATION;
        let user = parameters.remove("user").ok_or_else(|| refusal.error("no user is named"))?;
        let database =
            parameters.remove("database").filter(|it| !it.is_empty()).unwrap_or(user.clone());

        let (snapshot, staleness) = self.positions.latest_if_possible().await?;
        // An old catalog's "no" is not the truth, and the client should try again.
        let unless_stale = |error| staleness.clone().unwrap_or(error);
        let (catalog, now) = (&snapshot.catalog, crate::session::now());
        let role = catalog.roles.named(&user);
        let valid = role.filter(|role| role.valid_until.is_none_or(|end| now <= end));
        let verifier = valid.and_then(|role| Verifier::parse(role.verifier.as_ref()?));
        let decoy = || Verifier::decoy(&user, self.cluster.secret.reveal().as_bytes());
        let is_proven = authenticate(input, output, verifier.unwrap_or_else(decoy)).await?;
        let role = role.filter(|_| is_proven).ok_or_else(|| {
            let message = format!("password authentication failed for user \"{user}\"");
            let stale = || {
                SqlState::CANNOT_CONNECT_NOW.error(format!("{message} on a node that is behind"))
            };
            if staleness.is_some() { stale() } else { SqlState::INVALID_PASSWORD.error(message) }
        })?;
        if !role.can_log_in {
            return Err(unless_stale(
                refusal.error(format!("role \"{user}\" is not permitted to log in")),
            ));
        }
        let identity = Identity::new(catalog, role, &database).map_err(unless_stale)?;

        let cluster_wide =
            self.cluster.postgres.settings.iter().map(|(name, value)| (&**name, &**value));
        let stored = cluster_wide.chain(catalog.roles.settings(identity.role, identity.database));
        let settings = Settings::at_login(role, stored, parameters)?;
        Ok(Some((self.take_seat()?, identity, settings)))
    }

    async fn read_startup(
        &self,
        input: &mut Input,
        output: &mut Output,
    ) -> Result<Option<BTreeMap<String, String>>> {
        // It may ask for each of two kinds of encryption first.
        for _ in 0..3 {
            match input.opening().await.map_err(unreadable)?.opening()? {
                Opening::Encryption => output.decline_encryption(),
                Opening::Cancel(key) => {
                    self.cancels.lock().get(&key).inspect(|cancel| cancel.notify_waiters());
                    return Ok(None);
                }
                Opening::Startup { minor_version, mut parameters } => {
                    let is_option = |name: &String| name.starts_with("_pq_.");
                    let options: Vec<_> = parameters.keys().filter(|it| is_option(it)).collect();
                    if minor_version > 0 || !options.is_empty() {
                        output.negotiate_version(&options);
                    }
                    parameters.retain(|name, _| !is_option(name));
                    return Ok(Some(parameters));
                }
            }
            output.flush().await?;
        }
        Err(violation("encryption was asked for again after it was declined"))
    }

    fn take_seat(self: &Arc<Self>) -> Result<Seat> {
        let mut cancels = self.cancels.lock();
        if cancels.len() >= SESSIONS_MAX {
            return Err(SqlState::TOO_MANY_CONNECTIONS.error("sorry, too many clients already"));
        }
        let key = CancelKey { process: rand::random::<u32>() >> 1, secret: rand::random() };
        let cancel = cancels.entry(key).or_default().clone();
        METRICS.sessions.inc();
        Ok(Seat { server: self.clone(), cancel, key })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.server.cancels.lock().remove(&self.key);
        METRICS.sessions.dec();
    }
}

/// Whether the client knows the password.
async fn authenticate(input: &mut Input, output: &mut Output, verifier: Verifier) -> Result<bool> {
    output.authentication(Authentication::Sasl, format!("{}\0\0", scram::MECHANISM).as_bytes());
    let mut first = response(input, output).await?;
    if first.string()? != scram::MECHANISM {
        return Err(violation("the client chose a mechanism that was not offered"));
    }
    let (first, nonce) = (first.value()?.unwrap_or_default(), rand::random::<[u8; 18]>());
    let (exchange, challenge) = Exchange::begin(verifier, &first, &nonce)?;
    output.authentication(Authentication::SaslContinue, challenge.as_bytes());
    let Some(signature) = exchange.finish(&response(input, output).await?.rest()) else {
        return Ok(false);
    };
    output.authentication(Authentication::SaslFinal, signature.as_bytes());
    output.authentication(Authentication::Ok, &[]);
    Ok(true)
}

async fn response(input: &mut Input, output: &mut Output) -> Result<Body> {
    output.flush().await?;
    match input.frame(LOGIN_BYTES_MAX).await.map_err(unreadable)? {
        (b'p', body) => Ok(body),
        _ => Err(violation("a SASL response was expected")),
    }
}

fn unreadable(error: std::io::Error) -> Error {
    violation(error.to_string())
}

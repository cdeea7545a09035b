//! Takes connections, and decides who has a session: PostgreSQL's roles as they are now.

use std::collections::BTreeMap;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use node::hba::Login;
use node::lobby::{self, Visitor};
use node::{Caller, ClusterConfig};
use postgres_protocol::password::scram_sha_256;
use rows::Catalog;
use rows::catalog::Role;
use shim::OPERATOR_APPLICATION;
use shim::pooling::GATEWAY_KEY_PURPOSE;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};
use types::{Definitions, Error, Result, SqlState};

use crate::choice::Choice;
use crate::engine::Engine;
use crate::metrics::count_error;
use crate::neighbours;
use crate::positions::Positions;
use crate::protocol::arrival::{Arrival, Client, Request};
use crate::protocol::backend::{Authentication, Output, Severity};
use crate::protocol::frontend::{Body, Errand, Input, LOGIN_BYTES_MAX, violation};
use crate::protocol::scram::{self, Binding, Exchange, Verifier};
use crate::reading::{Reading, View};
use crate::row_store::RowStore;
use crate::scan::Files;
use crate::scatter::{self, Peers};
use crate::session::{NO_ROLE, Oversight, ROLE, Session, Settings, Stored};
use crate::sessions::{self, Limits, Sessions};
use crate::statistics::Statistics;
use crate::tables::Identity;

const LOGIN_TIME_MAX: Duration = Duration::from_secs(30);
const ROLES_WAIT_MAX: Duration = Duration::from_secs(5);

/// What all sessions share.
pub struct Server {
    pub positions: Arc<Positions>,
    pub files: Arc<Files>,
    pub engine: Engine,
    pub row_store: Arc<RowStore>,
    /// In bytes.
    pub temporary_room: Arc<Semaphore>,
    pub cluster: ClusterConfig,
    /// For the other query nodes' connections to this one.
    pub credentials: wire::Credentials,
    /// Major and minor, of the PostgreSQL that is installed.
    pub version: (pgformat::Version, u32),
    /// Of the key that the `tidemark` command gives as any role's password.
    operators_verifier: String,
    /// Of the cluster's secret, which stands for the founder's password once that is too old to trust.
    secrets_verifier: String,
    pub name: String,
    pub sessions: Arc<Sessions>,
    pub statistics: Arc<Statistics>,
    pub peers: Peers,
}

impl Server {
    pub fn new(
        config: &node::NodeConfig,
        positions: Arc<Positions>,
        files: Arc<Files>,
        engine: Engine,
        row_store: Arc<RowStore>,
        statistics: Arc<Statistics>,
    ) -> anyhow::Result<Server> {
        let cluster = config.cluster.clone();
        let postgres = node::postgres::Postgres::of(cluster.id)?;
        let version = (postgres.version(), postgres.minor_version()?);
        let key = cluster.secret.derive(GATEWAY_KEY_PURPOSE);
        Ok(Server {
            operators_verifier: scram_sha_256(key.reveal().as_bytes()),
            secrets_verifier: scram_sha_256(cluster.secret.reveal().as_bytes()),
            temporary_room: Semaphore::new(cluster.query.temporary_bytes() as usize).into(),
            files,
            positions,
            engine,
            row_store,
            credentials: cluster.credentials_at(config.me()?),
            cluster,
            version,
            name: config.name.clone(),
            sessions: Arc::default(),
            statistics,
            peers: Peers::default(),
        })
    }

    pub async fn serve(self: Arc<Self>, listener: std::net::TcpListener) -> anyhow::Result<()> {
        let listener = TcpListener::from_std(listener)?;
        lobby::serve_logins(listener, |socket, visitor| self.clone().connect(socket, visitor))
            .await;
        Ok(())
    }

    async fn connect(self: Arc<Self>, socket: TcpStream, visitor: Visitor) {
        let _ = socket.set_nodelay(true);
        liveness::keep_alive(&socket);
        let descriptor = socket.as_raw_fd();
        let deadline = Instant::now() + LOGIN_TIME_MAX;
        let Ok(Ok(arrival)) = timeout_at(deadline, Arrival::at(socket, &self.cluster.tls)).await
        else {
            return;
        };
        let Client { mut input, mut output, caller, opening } = match arrival {
            Arrival::Client(client) => *client,
            Arrival::Node(Errand::Share, socket) => {
                return Box::pin(scatter::serve(self, socket, visitor)).await;
            }
            Arrival::Node(Errand::Sessions, socket) => {
                return Box::pin(neighbours::serve(self, socket, visitor)).await;
            }
        };
        let login = async {
            match opening? {
                Request::Cancel(key) => {
                    self.sessions.cancel(key);
                    Ok::<_, Error>(None)
                }
                Request::Startup(mut parameters) => {
                    let caller = self.client(&mut parameters, caller)?;
                    let port = Some(caller.address.port()).filter(|port| *port != 0);
                    let client = sessions::Client { address: caller.address.ip(), port };
                    let (identity, settings, oversight) =
                        self.log_in(&caller, parameters, &mut input, &mut output).await?;
                    let limits = Limits::of(&identity, &self.positions.available()?.catalog);
                    Result::Ok(Some((
                        self.sessions.take_seat(identity, limits, client)?,
                        settings,
                        oversight,
                    )))
                }
            }
        };
        match timeout_at(deadline, login).await {
            Ok(Ok(Some((seat, settings, oversight)))) => {
                visitor.admit();
                tokio::select! {
                    biased;
                    () = Session::new(self, seat, settings, oversight, output).run(input) => {}
                    // It must not hold a position, a seat or memory for ever.
                    () = liveness::until_gone(descriptor) => {}
                }
            }
            Ok(Err(error)) => {
                count_error(error.code);
                visitor.refuse(error.message.escape_debug());
                output.report(Severity::Fatal, &error);
                let _ = timeout_at(deadline, output.flush()).await;
            }
            Ok(Ok(None)) | Err(_) => {}
        }
    }

    /// A gateway vouches for its client. One that spoils the voucher must not pass for the gateway.
    fn client(&self, parameters: &mut BTreeMap<String, String>, peer: Caller) -> Result<Caller> {
        let name = node::caller::VOUCHER_PARAMETER;
        let Some(voucher) = parameters.remove(name) else { return Ok(peer) };
        peer.on_behalf(&voucher, &self.cluster.secret).ok_or_else(|| {
            SqlState::INVALID_AUTHORIZATION
                .error(format!("only this cluster's gateway may set \"{name}\""))
        })
    }

    async fn log_in(
        &self,
        caller: &Caller,
        mut parameters: BTreeMap<String, String>,
        input: &mut Input,
        output: &mut Output,
    ) -> Result<(Identity, Settings, Oversight)> {
        let refusal = SqlState::INVALID_AUTHORIZATION;
        let user = parameters.remove("user").ok_or_else(|| refusal.error("no user is named"))?;
        let database =
            parameters.remove("database").filter(|it| !it.is_empty()).unwrap_or(user.clone());

        let (address, is_encrypted) = (caller.address.ip(), caller.is_encrypted);
        let account = node::guesses::Account::of(address, user.as_bytes());
        account.wait_out_debt().await;
        let (snapshot, staleness) = self.roles_for(&user).await?;
        let is_too_old = staleness.is_some() && !self.positions.lease.is_held();
        // The lease may have been renewed since, for a later catalog.
        let snapshot = self.positions.available().unwrap_or(snapshot);
        // An old catalog's "no" is not the truth, and the client should try again.
        let unless_stale = |error| staleness.clone().unwrap_or(error);
        let (catalog, now) = (&snapshot.catalog, crate::session::now());
        let role = catalog.roles.named(&user);
        let valid = role.filter(|role| role.valid_until.is_none_or(|end| now <= end));
        let key = match parameters.get("application_name") {
            Some(name) if name == OPERATOR_APPLICATION => Some(&self.operators_verifier),
            // No rule can lock the cluster itself out.
            _ => {
                let login = Login { address, is_encrypted, database: &database, user: &user };
                check_rules(&self.cluster, catalog, login)?;
                is_too_old.then_some(&self.secrets_verifier)
            }
        };
        let verifier = key.or_else(|| valid?.verifier.as_ref()).and_then(|it| Verifier::parse(it));
        let digest = caller.binding.as_deref();
        let decoy = || Verifier::decoy(&user, self.cluster.secret.reveal().as_bytes());
        let is_proven = authenticate(input, output, verifier.unwrap_or_else(decoy), digest).await?;
        let role = role.filter(|_| is_proven).ok_or_else(|| {
            account.note_wrong_password();
            let message = format!("password authentication failed for user \"{user}\"");
            let hint = if is_too_old { ", and takes only the cluster's secret for it" } else { "" };
            let stale = || {
                SqlState::CANNOT_CONNECT_NOW
                    .error(format!("{message} on a node that is behind{hint}"))
            };
            if staleness.is_some() { stale() } else { SqlState::INVALID_PASSWORD.error(message) }
        })?;
        if !role.can_log_in {
            return Err(unless_stale(
                refusal.error(format!("role \"{user}\" is not permitted to log in")),
            ));
        }
        let past = match catalog.database(&database) {
            Some(_) => None,
            None => self.past_asked_for(catalog, role, &parameters).await?,
        };
        let then = past.as_ref().map(|it| &*it.view.catalog);
        let mut identity = Identity::new(catalog, then, role, &database).map_err(unless_stale)?;
        identity.unconfirmed = staleness.and(role.verifier.clone()).filter(|_| key.is_none());
        identity.has_secret = key.is_some();

        let mut stored = Stored::new(&self.cluster, catalog, identity.role, identity.database)?;
        identity.doubtful_settings = is_too_old.then(|| stored.clone().into());
        // As in PostgreSQL, a stored role that the login cannot take is passed over.
        for layer in [&mut stored.server, &mut stored.session] {
            layer.retain(|name, it| {
                name != ROLE || it == NO_ROLE || identity.taken_role(Some(it), catalog).is_ok()
            });
        }
        let found = &then.unwrap_or(catalog).databases[&identity.database];
        let collation = &found.definitions.default_collation;
        let mut settings = Settings::at_login(role, collation, self.version, &stored, parameters)?;
        if let Some(taken) = identity.taken_role(settings.role(), catalog)? {
            settings.log_in_as(taken);
        }
        Ok((identity, settings, Oversight::of(&stored)?))
    }

    /// If the login's own settings name an old position.
    async fn past_asked_for(
        &self,
        catalog: &Catalog,
        role: &Role,
        parameters: &BTreeMap<String, String>,
    ) -> Result<Option<Reading>> {
        let collation = Definitions::default().default_collation;
        let stored = Stored::new(&self.cluster, catalog, role.oid, 0)?;
        let asked = Settings::at_login(role, &collation, self.version, &stored, parameters.clone());
        match asked.map(|it| (it.read_at(), Instant::now() + it.max_wait())) {
            Ok((choice @ (Choice::Exactly(_) | Choice::AtTime(_)), deadline)) => {
                self.positions.read(choice, deadline).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    /// It comes with the reason if it is not known to be the latest, which only the founder accepts.
    async fn roles_for(&self, user: &str) -> Result<(Arc<View>, Option<Error>)> {
        let (snapshot, staleness) = self.positions.latest_if_possible().await?;
        if staleness.is_none()
            || snapshot.catalog.roles.named(user).is_some_and(Identity::is_founder)
        {
            return Ok((snapshot, staleness));
        }
        Ok((self.positions.latest(Instant::now() + ROLES_WAIT_MAX).await?, None))
    }
}

/// Whether `pg_hba.conf` lets a login go on to its password.
pub fn check_rules(cluster: &ClusterConfig, catalog: &Catalog, login: Login) -> Result<()> {
    let verdict = cluster.hba.check(login, |group| catalog.roles.is_member(login.user, group));
    verdict.map_err(|why| SqlState::INVALID_AUTHORIZATION.error(why))
}

/// Whether the client knows the password.
async fn authenticate(
    input: &mut Input,
    output: &mut Output,
    verifier: Verifier,
    digest: Option<&[u8]>,
) -> Result<bool> {
    let offered = digest.map(|_| scram::BOUND_MECHANISM).into_iter().chain([scram::MECHANISM, ""]);
    output.authentication(
        Authentication::Sasl,
        String::from_iter(offered.flat_map(|it| [it, "\0"])).as_bytes(),
    );
    let mut first = response(input, output).await?;
    let binding = match (&*first.string()?, digest) {
        (scram::BOUND_MECHANISM, Some(digest)) => Binding::To(digest),
        (scram::MECHANISM, Some(_)) => Binding::Declined,
        (scram::MECHANISM, None) => Binding::NotOffered,
        _ => return Err(violation("the client chose a mechanism that was not offered")),
    };
    let (first, nonce) = (first.value()?.unwrap_or_default(), rand::random::<[u8; 18]>());
    let (exchange, challenge) = Exchange::begin(verifier, binding, &first, &nonce)?;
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

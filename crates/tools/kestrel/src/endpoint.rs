//! Connecting, and connecting again.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use node::Tls;
use tokio_postgres::{Client, Config, Error, SimpleQueryMessage};

const CONNECTING_AT_ONCE: usize = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub type Rows = Vec<Vec<Option<String>>>;

#[derive(Clone)]
pub struct Endpoint {
    name: &'static str,
    config: Config,
    tls: Tls,
}

impl Endpoint {
    pub fn new(name: &'static str, url: &str, tls: Tls) -> Result<Endpoint> {
        let mut config: Config =
            url.parse().with_context(|| format!("the {name} endpoint's URL is not valid"))?;
        if config.get_application_name().is_none() {
            config.application_name("tidemark bench");
        }
        Ok(Endpoint { name, tls, config })
    }

    /// `options` are settings, as `-c name=value`. They override those in the URL.
    pub fn with_options(&self, options: &str) -> Endpoint {
        let mut endpoint = self.clone();
        let given = self.config.get_options().unwrap_or_default();
        endpoint.config.options(format!("{given} {options}").trim_start());
        endpoint
    }

    pub fn with_login(mut self, user: &str, password: impl AsRef<[u8]>) -> Endpoint {
        self.config.user(user).password(password);
        self
    }

    /// As `other`'s role and with its settings, but with this one's password.
    pub fn with_role_of(&self, other: &Endpoint) -> Endpoint {
        let mut endpoint = self.with_options(other.config.get_options().unwrap_or_default());
        endpoint.config.user(other.config.get_user().unwrap_or_default());
        endpoint
    }

    pub fn with_login_of(&self, other: &Endpoint) -> Endpoint {
        let mut endpoint = self.with_role_of(other);
        endpoint.config.password(other.config.get_password().unwrap_or_default());
        endpoint
    }

    pub async fn connect(&self) -> Result<Client> {
        let connected = node::sql::connect(&self.config, &self.tls).await;
        connected.with_context(|| format!("cannot connect to the {} endpoint", self.name))
    }

    /// Tries until it works. The caller decides how long to let it.
    pub async fn reconnect(&self) -> Client {
        loop {
            match self.connect().await {
                Ok(client) => return client,
                Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
            }
        }
    }
}

/// Opens so many connections, a few at a time. `open` is told the number of each.
pub async fn open_many<T>(count: u32, open: impl AsyncFn(usize) -> Result<T>) -> Result<Vec<T>> {
    let connections = stream::iter(0..count as usize).map(|number| open(number));
    connections.buffer_unordered(CONNECTING_AT_ONCE).try_collect().await
}

/// The rows of all the statements in `sql`, as the server prints them.
pub async fn rows(client: &Client, sql: &str) -> Result<Rows, Error> {
    let row = |message| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|column| row.get(column).map(str::to_owned)).collect())
        }
        _ => None,
    };
    Ok(client.simple_query(sql).await?.into_iter().filter_map(row).collect())
}

/// The first value that `sql` gives.
pub async fn value<T: std::str::FromStr>(client: &Client, sql: &str) -> Result<T> {
    let first = rows(client, sql).await?.into_iter().flatten().next().flatten();
    first
        .and_then(|text| text.parse().ok())
        .with_context(|| format!("{sql} gave no value of the right kind"))
}

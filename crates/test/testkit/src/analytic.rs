//! Talking to the analytic endpoint.

use base::Lsn;
use tokio_postgres::Client;

use crate::{Cluster, PATIENCE, connect, psql};

impl Cluster {
    /// The superuser's URL on the first query node, with every setting at its default. It ends in
    /// `/postgres`.
    pub fn olap_url(&self) -> String {
        self.url_of("query-1")
    }

    /// Reads at `latest`, and waits for that as long as a busy machine may need.
    pub async fn connect_olap(&self) -> Client {
        self.connect_olap_to("postgres").await
    }

    pub async fn connect_olap_to(&self, database: &str) -> Client {
        let url = self.olap_url();
        let server = url.strip_suffix("postgres").expect("it names that database");
        let client = connect(&format!("{server}{database}")).await;
        client.batch_execute(&be_patient()).await.expect("the setting exists");
        client
    }

    pub async fn connect_olap_at(&self, position: Lsn) -> Client {
        let client = self.connect_olap().await;
        client.batch_execute(&read_at(position)).await.expect("the setting exists");
        client
    }

    /// As [`Cluster::psql`], on the analytic endpoint.
    pub async fn olap(&self, script: &str) -> String {
        psql(&self.olap_url(), &format!("{} {script}", be_patient())).await
    }

    pub async fn olap_at(&self, position: Lsn, script: &str) -> String {
        self.olap(&format!("{} {script}", read_at(position))).await
    }

    /// Fails the test unless every table is the same in both views now.
    pub async fn verify(&self) {
        self.tidemark(&["verify"]).await;
    }

    pub async fn verify_at(&self, position: Lsn) {
        self.tidemark(&["verify", "--at", &position.to_string()]).await;
    }
}

fn be_patient() -> String {
    format!("SET tidemark.max_wait = '{}s';", PATIENCE.as_secs())
}

fn read_at(position: Lsn) -> String {
    format!("SET tidemark.read_at = '{position}';")
}

//! The transcoder and compaction: stopping them, and only them, and waiting for them.

use base::Lsn;
use node::Role;
use serde_json::Value;

use crate::{Cluster, wait_for, wait_until};

impl Cluster {
    /// No new cut begins, on any pageserver, until [`Cluster::release_transcoder`]. One that is
    /// under way is still published, and a checkpoint waits.
    pub fn hold_transcoder(&self) {
        self.pageservers().iter().for_each(|name| self.hold_transcoder_of(name, ""));
    }

    /// At a step of publishing: `drafted`, `uploaded` or `published`. Or of compaction:
    /// `image-uploaded` or `image-entering`.
    pub fn hold_transcoder_of(&self, name: &str, step: &str) {
        let staged = self.node_dir(name).join("hold-transcoder.new");
        std::fs::write(&staged, step).expect("the node has a directory");
        std::fs::rename(&staged, staged.with_extension("")).expect("the file was just written");
    }

    /// These tables take as long to write as it takes to release the transcoder. Cuts go on.
    pub async fn hold_tables(&self, tables: &[&str]) {
        let tables = tables.join(",");
        let query = format!("SELECT array_to_string('{{{tables}}}'::regclass[]::oid[], ',')");
        let oids = self.psql(&query).await;
        self.pageservers().iter().for_each(|name| self.hold_transcoder_of(name, &oids));
    }

    pub fn release_transcoder(&self) {
        for name in self.pageservers() {
            let _ = std::fs::remove_file(self.node_dir(&name).join("hold-transcoder"));
        }
    }

    /// Waits until a transcoder is held, which takes new log. Gives its node.
    pub async fn held_transcoder(&self) -> String {
        let find = async || {
            for name in self.pageservers() {
                let is_running = self.processes(&name).iter().any(|process| !process.is_paused);
                if is_running
                    && self.metric(&name, "tidemark_pageserver_transcoder_held").await > 0.0
                {
                    return Some(name);
                }
            }
            None
        };
        wait_for("the transcoder to be held", find).await
    }

    /// Waits for a cut that includes `position`, without asking for one.
    pub async fn wait_for_cut(&self, position: Lsn) {
        let is_published = async || self.status().await.columnar_lsn >= Some(position);
        wait_until(&format!("a cut at {position} or later"), is_published).await
    }

    /// The summary of a table's snapshot in the Iceberg catalog, or why there is none.
    pub async fn snapshot_summary(&self, table: &str) -> Result<Value, String> {
        let status = self.status().await;
        let catalog = status.catalog_url.ok_or("there is no catalog")?;
        let url = format!("{catalog}/v1/5/namespaces/public/tables/{table}");
        let request = reqwest::Client::new().get(url).bearer_auth(status.catalog_token);
        let body = async { request.send().await?.json::<Value>().await };
        let body = body.await.map_err(|error| error.to_string())?;
        match body["error"]["message"].as_str() {
            Some(message) => Err(message.to_owned()),
            None => Ok(body["metadata"]["snapshots"][0]["summary"].clone()),
        }
    }

    pub async fn compact(&self) {
        self.tidemark(&["checkpoint", "--compact"]).await;
    }

    /// Until the layers beneath the images are gone. It takes a short retention.
    pub async fn compact_until_expired(&self) {
        self.compact().await;
        let imaged = self.position().await.0 as f64;
        let has_expired = async || {
            self.compact().await;
            let mut oldest = f64::MAX;
            for name in self.pageservers() {
                oldest =
                    oldest.min(self.metric(&name, "tidemark_pageserver_oldest_position").await);
            }
            oldest >= imaged
        };
        wait_until("the layers beneath the images to expire", has_expired).await
    }

    /// Empties every pageserver's disk, and waits until they have rebuilt some pages from Parquet.
    pub async fn rebuild_pageservers(&self) {
        let names = self.pageservers();
        for name in &names {
            self.wipe(name).await;
        }
        for name in &names {
            self.start_node(name).await;
        }
        self.wait_until_whole().await;
        let has_rebuilt = async || {
            let mut pages = 0.0;
            for name in &names {
                pages += self.metric(name, "tidemark_pageserver_rebuilt_pages_total").await;
            }
            pages > 0.0
        };
        wait_until("pages to be rebuilt", has_rebuilt).await
    }

    /// Such a stripe is kept as pages and stays right, which would hide the defect.
    pub fn assert_no_image_was_refused(&self) {
        assert_eq!(self.refused_image(), None);
    }

    /// The first line in a pageserver's log that tells of one.
    pub fn refused_image(&self) -> Option<String> {
        self.pageservers().into_iter().find_map(|name| {
            let signs = ["was not published", "at their addresses"];
            let log = self.log(&name);
            let line = log.lines().find(|line| signs.iter().any(|sign| line.contains(sign)))?;
            Some(format!("{name}: {line}"))
        })
    }

    fn pageservers(&self) -> Vec<String> {
        self.config().with_role(Role::Pageserver).map(|member| member.name.clone()).collect()
    }
}

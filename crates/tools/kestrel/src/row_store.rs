//! The row store's answer at a position, from `tidemark rows-at`.
//!
//! It is a process of its own because starting PostgreSQL takes a fork, which would stop the writers.

use std::process::Stdio;

use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::LocalCluster;
use crate::checks::Sample;
use crate::endpoint::{Endpoint, Rows, rows};

#[derive(Clone)]
pub struct RowStore {
    pub cluster: LocalCluster,
    /// Whose role asks.
    pub job: Endpoint,
}

impl RowStore {
    /// It starts cold, and the busiest sailing's bookings are on a hundred thousand pages.
    pub fn reading_one_page_at_a_time(&self) -> RowStore {
        let options = "-c effective_io_concurrency=0 -c max_parallel_workers_per_gather=0";
        RowStore { job: self.job.with_options(options), ..self.clone() }
    }

    pub async fn answer(&self, sample: &Sample) -> Result<Rows> {
        let LocalCluster { config, program, dir, .. } = &self.cluster;
        let mut command = Command::new(program);
        command.args(["rows-at", &sample.position.to_string(), "--dir"]).arg(dir);
        let mut server = Server(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?);
        let endpoint = Endpoint::new("row store", &server.url().await?, config.tls.clone())?;
        let answer = rows(&endpoint.with_role_of(&self.job).connect().await?, &sample.sql).await;
        server.interrupt();
        server.0.wait().await?;
        Ok(answer?)
    }
}

/// It is not killed, since it has files to remove.
struct Server(Child);

impl Server {
    async fn url(&mut self) -> Result<String> {
        let output = self.0.stdout.as_mut().context("it is piped")?;
        if let Some(url) = BufReader::new(output).lines().next_line().await? {
            return Ok(url);
        }
        let mut said = String::new();
        self.0.stderr.as_mut().context("it is piped")?.read_to_string(&mut said).await?;
        bail!("rows-at has ended: {}", said.trim())
    }

    fn interrupt(&self) {
        if let Some(id) = self.0.id() {
            kill(Pid::from_raw(id as i32), Signal::SIGTERM).ok();
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.interrupt();
    }
}

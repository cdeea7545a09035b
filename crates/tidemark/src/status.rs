//! `tidemark status`: what each node says of itself, and which processes it has.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use base::{Lsn, Term};
use node::processes::Processes;
use node::{ClusterConfig, Member, Role, State, Status};
use serde::Serialize;

use crate::cluster_dir::ClusterDir;

/// All nodes are asked at once, so the command takes little more than this.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// Scripts rely on these names.
#[derive(Serialize)]
struct Report {
    oltp_url: String,
    olap_url: Option<String>,
    catalog_url: Option<String>,
    catalog_token: String,
    /// For status and metrics.
    admin_token: String,
    /// The certificate by which clients can verify the endpoints, unless the user supplied theirs.
    authority_file: PathBuf,
    /// Null: there is no dashboard yet.
    dashboard_url: Option<String>,
    store: StoreReport,
    term: Option<Term>,
    commit_lsn: Option<Lsn>,
    columnar_lsn: Option<Lsn>,
    nodes: Vec<NodeReport>,
}

#[derive(Serialize)]
struct StoreReport {
    endpoint: Option<String>,
    region: Option<String>,
    bucket: String,
    prefix: String,
    access_key: Option<String>,
    secret_key: Option<String>,
    dir: Option<PathBuf>,
}

#[derive(Serialize)]
struct NodeReport {
    name: String,
    role: Role,
    #[serde(flatten)]
    status: Status,
    pids: Vec<u32>,
    dir: PathBuf,
    log: PathBuf,
    address: String,
    metrics_url: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    url: Option<String>,
}

pub async fn print(dir: &ClusterDir, json: bool) -> Result<()> {
    let report = Report::gather(dir, &dir.load()?).await?;
    crate::output(if json { serde_json::to_string_pretty(&report)? } else { report.to_string() })
}

pub fn oltp_url(cluster: &ClusterConfig) -> Result<String> {
    let gateway = cluster.with_role(Role::Gateway).next().context("the cluster has no gateway")?;
    Ok(cluster.postgres.url(&gateway.address))
}

pub async fn ask(cluster: &ClusterConfig, member: &Member) -> Option<Status> {
    node::admin::status_of(cluster, member, ANSWER_WITHIN).await.ok()
}

/// In the order of the members. One that does not answer is down.
pub async fn ask_all(cluster: &ClusterConfig) -> Vec<Status> {
    let ask = async |member| ask(cluster, member).await.unwrap_or_default();
    futures::future::join_all(cluster.members.iter().map(ask)).await
}

impl Report {
    async fn gather(dir: &ClusterDir, cluster: &ClusterConfig) -> Result<Report> {
        let statuses = ask_all(cluster).await;
        // Looked for afterwards, so that a primary that was seen leading has its postmaster.
        let processes = Processes::scan();
        let describe = |(member, mut status): (&Member, Status)| {
            let process = processes.started_with(&dir.config_file(&member.name));
            let primary = process.filter(|_| member.role == Role::Primary);
            let postmaster = primary.and_then(|process| processes.postmaster_of(process));
            if process.is_some() && status.state == State::Down {
                status.problem.get_or_insert_with(|| "its process does not answer".to_owned());
            }
            NodeReport {
                name: member.name.clone(),
                role: member.role,
                status,
                pids: process.into_iter().chain(postmaster).map(|process| process.pid).collect(),
                dir: dir.node_dir(&member.name),
                log: dir.log_file(&member.name),
                address: member.address.clone(),
                metrics_url: node::http::url(&cluster.tls, &member.admin_address, "/metrics"),
                url: matches!(member.role, Role::Primary | Role::Query)
                    .then(|| cluster.postgres.url(&member.address)),
            }
        };
        let nodes: Vec<_> = cluster.members.iter().zip(statuses).map(describe).collect();
        let store = cluster.store.clone();
        // The first query node that is up, so that the URLs work while any is.
        let queries = cluster.members.iter().zip(&nodes).filter(|(it, _)| it.role == Role::Query);
        let analytic = queries.min_by_key(|(_, it)| it.status.state != State::Up).map(|(it, _)| it);
        Ok(Report {
            oltp_url: oltp_url(cluster)?,
            olap_url: analytic.map(|member| cluster.postgres.url(&member.address)),
            catalog_url: analytic.map(|member| query::catalog_url(cluster, member)),
            catalog_token: query::catalog_token(cluster),
            admin_token: node::admin::token(cluster).reveal().to_owned(),
            authority_file: dir.authority_file(),
            dashboard_url: None,
            store: StoreReport {
                endpoint: store.url(),
                region: store.region,
                bucket: store.bucket,
                prefix: store.prefix,
                access_key: store.access_key,
                secret_key: store.secret_key.map(|key| key.reveal().to_owned()),
                dir: store.local.map(|local| local.dir),
            },
            term: nodes.iter().filter_map(|node| node.status.term).max(),
            commit_lsn: nodes.iter().filter_map(|node| node.status.commit).max(),
            columnar_lsn: nodes.iter().filter_map(|node| node.status.columnar).max(),
            nodes,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Transactions  {}", self.oltp_url)?;
        if let Some(url) = &self.olap_url {
            writeln!(f, "Analytics     {url}")?;
        }
        if let (Some(term), Some(commit)) = (self.term, self.commit_lsn) {
            writeln!(f, "Committed     {commit}, in term {term}")?;
        }
        if let Some(columnar) = self.columnar_lsn {
            writeln!(f, "Columnar      {columnar}")?;
        }
        let mut row = |[name, state, address, position, pids, problem]: [&str; 6]| {
            let line =
                format!("{name:<14}{state:<13}{address:<17}{position:<13}{pids:<17}{problem}");
            write!(f, "\n{}", line.trim_end())
        };
        row(["NODE", "STATE", "ADDRESS", "POSITION", "PIDS", ""])?;
        for NodeReport { name, status, address, pids, .. } in &self.nodes {
            let state = match status.state {
                State::Up => "up",
                State::CatchingUp => "catching up",
                State::Leading => "leading",
                State::Waiting => "waiting",
                State::Down => "down",
            };
            let position = status.consumed.or(status.flushed).or(status.commit);
            let position = position.map(|position| position.to_string()).unwrap_or_default();
            let pids = pids.iter().map(u32::to_string).collect::<Vec<_>>().join(" ");
            row([name, state, address, &position, &pids, status.problem.as_deref().unwrap_or("")])?;
        }
        Ok(())
    }
}

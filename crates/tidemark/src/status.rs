//! `tidemark status`: what each node says of itself, and which processes it has.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use base::Lsn;
use logclient::Directory;
use monitor::{Lag, Problem, Severity, Sighting, Spare, Survey};
use node::processes::Processes;
use node::{ClusterConfig, Member, Role, State, Status};
use serde::Serialize;

use crate::cluster_dir::ClusterDir;

/// All nodes are asked at once, so the command takes little more than this.
pub const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// Scripts rely on these names.
#[derive(Serialize)]
struct Report {
    oltp_url: String,
    olap_url: Option<String>,
    /// By way of the gateway, to any query node.
    analysts_url: Option<String>,
    /// Likewise, to any read replica.
    #[serde(skip_serializing_if = "Option::is_none")]
    replica_url: Option<String>,
    catalog_url: Option<String>,
    catalog_token: String,
    /// For status and metrics.
    admin_token: String,
    /// The certificate by which clients can verify the endpoints, unless the user supplied theirs.
    authority_file: PathBuf,
    dashboard_url: Option<String>,
    store: StoreReport,
    #[serde(flatten)]
    survey: Survey,
    nodes: Vec<NodeReport>,
}

#[derive(Serialize)]
struct StoreReport {
    endpoint: Option<String>,
    region: String,
    bucket: String,
    prefix: String,
    access_key: Option<String>,
    secret_key: Option<String>,
    dir: Option<PathBuf>,
}

#[derive(Serialize)]
struct NodeReport {
    #[serde(flatten)]
    sighting: Sighting,
    pids: Vec<u32>,
    dir: PathBuf,
    log: PathBuf,
    metrics_url: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    url: Option<String>,
}

pub async fn print(dir: &ClusterDir, json: bool, secrets: bool) -> Result<()> {
    let mut report = Report::gather(dir, &dir.load()?).await?;
    if !json && !secrets {
        report.hide_secrets();
    }
    crate::output(if json { serde_json::to_string_pretty(&report)? } else { report.to_string() })
}

pub fn oltp_url(cluster: &ClusterConfig) -> Result<String> {
    let gateway = cluster.with_role(Role::Gateway).next().context("the cluster has no gateway")?;
    Ok(cluster.postgres.url(&gateway.address))
}

pub fn replica_url(cluster: &ClusterConfig) -> Option<String> {
    let (replica, gateway) =
        (cluster.with_role(Role::ReadReplica).next()?, cluster.with_role(Role::Gateway).next()?);
    let address = cluster.readers_address(gateway, Role::ReadReplica);
    Some(cluster.postgres.url(address.as_ref().unwrap_or(&replica.address)))
}

pub async fn ask(cluster: &ClusterConfig, member: &Member) -> Option<Status> {
    node::admin::status_of(cluster, member, ANSWER_WITHIN).await.ok()
}

/// In the order of the members. One that does not answer is down.
pub async fn ask_all(cluster: &ClusterConfig) -> Vec<Status> {
    let ask = async |member| ask(cluster, member).await.unwrap_or_default();
    futures::future::join_all(cluster.members.iter().map(ask)).await
}

/// Every node as it runs, with the spares. One that does not answer is down.
pub async fn ask_nodes(cluster: &ClusterConfig) -> Vec<(Member, Status)> {
    cluster.nodes().ask(cluster, ANSWER_WITHIN).await
}

/// As [`logclient::committed_position`], but a cluster that is stopped is called that, and at once.
pub async fn committed_position(cluster: &ClusterConfig) -> Result<Lsn> {
    let all_are_down = async {
        if ask_nodes(cluster).await.iter().any(|(_, status)| status.state != State::Down) {
            std::future::pending().await
        }
    };
    tokio::select! {
        position = logclient::committed_position(cluster) => position,
        () = all_are_down => match cluster.is_deployed() {
            true => anyhow::bail!("no node answers; start each machine's services"),
            false => anyhow::bail!("the cluster is not running; \"tidemark up\" starts it"),
        },
    }
}

impl Report {
    async fn gather(dir: &ClusterDir, cluster: &ClusterConfig) -> Result<Report> {
        let survey = Survey::take(cluster, &Directory::of(cluster), ANSWER_WITHIN).await;
        // Looked for afterwards, so that a primary that was seen leading has its postmaster.
        let processes = Processes::scan();
        let describe = |mut sighting: Sighting| {
            // A safekeeper that was added by its address has no files or processes here.
            let Ok(member) = cluster.member(&sighting.name) else {
                let (pids, dir, log, metrics_url, url) = Default::default();
                return NodeReport { sighting, pids, dir, log, metrics_url, url };
            };
            let process = processes.started_with(&dir.config_file(&member.name));
            let primary = process.filter(|_| member.role.has_postmaster());
            let postmaster = primary.and_then(|process| processes.postmaster_of(process));
            let status = &mut sighting.status;
            if process.is_some() && status.state == State::Down {
                status.problem.get_or_insert_with(|| "its process does not answer".to_owned());
            }
            NodeReport {
                sighting,
                pids: process.into_iter().chain(postmaster).map(|process| process.pid).collect(),
                dir: dir.node_dir(&member.name),
                log: dir.log_file(&member.name),
                metrics_url: node::http::url(&cluster.tls, &member.admin_address, "/metrics"),
                url: matches!(member.role, Role::Primary | Role::Query | Role::ReadReplica)
                    .then(|| cluster.postgres.url(&member.address)),
            }
        };
        let nodes: Vec<_> = survey.nodes.iter().cloned().map(describe).collect();
        let (store, address) = (cluster.store.clone(), node::bucket::Address::of(&cluster.store));
        // The first query node that is up, so that the URLs work while any is.
        let queries = survey.nodes.iter().filter(|it| it.role == Role::Query);
        let analytic = queries.min_by_key(|it| it.status.state != State::Up);
        let analytic = analytic.map(|it| cluster.member(&it.name)).transpose()?;
        let gateway = cluster.with_role(Role::Gateway).next();
        Ok(Report {
            oltp_url: oltp_url(cluster)?,
            olap_url: analytic.map(|member| cluster.postgres.url(&member.address)),
            analysts_url: analytic
                .and_then(|_| Some(cluster.postgres.url(&cluster.analysts_address(gateway?)?))),
            replica_url: replica_url(cluster),
            catalog_url: analytic.map(|member| query::catalog_url(cluster, member)),
            catalog_token: query::catalog_token(cluster),
            admin_token: node::admin::token(cluster).reveal().to_owned(),
            authority_file: dir.authority_file(),
            dashboard_url: gateway.map(|member| monitor::dashboard::url(cluster, member)),
            store: StoreReport {
                endpoint: address.endpoint,
                region: address.region,
                bucket: store.bucket,
                prefix: store.prefix,
                access_key: store.access_key,
                secret_key: store.secret_key.map(|key| key.reveal().to_owned()),
                dir: store.local.map(|local| local.dir),
            },
            survey,
            nodes,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let survey = &self.survey;
        let behind = |position: Option<Lsn>, lag: Option<Lag>| {
            Some(format!("{}, behind by {}", position?, lag?))
        };
        let leads =
            |leader: &Sighting| Some(format!("{}, in term {}", leader.name, leader.status.term?));
        let has_several = survey.nodes.iter().filter(|it| it.role == Role::Query).count() > 1;
        for (title, fact) in [
            ("Transactions", Some(self.oltp_url.clone())),
            (
                "Analytics",
                self.analysts_url.clone().filter(|_| has_several).or(self.olap_url.clone()),
            ),
            ("Replicas", self.replica_url.clone()),
            ("Dashboard", self.dashboard_url.clone()),
            ("Leader", survey.leader().and_then(leads)),
            ("Committed", survey.commit_lsn.map(|position| position.to_string())),
            ("In the store", behind(survey.archived_lsn, survey.archived_lag)),
            ("Columnar", behind(survey.columnar_lsn, survey.columnar_lag)),
        ] {
            fact.map_or(Ok(()), |fact| writeln!(f, "{title:<14}{fact}"))?;
        }
        for table in survey.nodes.iter().flat_map(|node| &node.status.held_back) {
            writeln!(f, "{:<14}{table}", "Held back")?;
        }
        for slot in &survey.slots {
            writeln!(f, "{:<14}{slot}", "Slot")?;
        }
        for Spare { name, state } in &survey.spares {
            writeln!(f, "{:<14}{name}, {}", "Spare", format!("{state:?}").to_lowercase())?;
        }
        writeln!(f)?;
        self.write_nodes(f)?;
        if survey.problems.is_empty() {
            return write!(f, "\nAll is well.");
        }
        for Problem { severity, what, remedy, runbook } in &survey.problems {
            let severity = match severity {
                Severity::Outage => "OUTAGE",
                Severity::Warning => "warning",
            };
            write!(f, "\n{severity:<9}{what}\n{:<9}{remedy} (Runbook: {runbook})", "")?;
        }
        Ok(())
    }
}

impl Report {
    /// Of what is printed as text, which ends up in logs and tickets.
    fn hide_secrets(&mut self) {
        let urls = [
            &mut self.olap_url,
            &mut self.analysts_url,
            &mut self.replica_url,
            &mut self.dashboard_url,
        ];
        for text in urls.into_iter().flatten().chain([&mut self.oltp_url]) {
            let bare = url::Url::parse(text).map(|mut url| {
                let _ = url.set_password(None);
                url.set_query(None);
                url.set_fragment(None);
                url.into()
            });
            *text = bare.unwrap_or_default();
        }
    }

    fn write_nodes(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let heading = ["NODE", "STATE", "ADDRESS", "POSITION", "BEHIND", "PIDS"].map(String::from);
        let rows: Vec<_> =
            [heading].into_iter().chain(self.nodes.iter().map(NodeReport::row)).collect();
        let width = |column: usize| rows.iter().map(|row| row[column].len() + 2).max().unwrap_or(0);
        for row in &rows {
            let cells = row.iter().enumerate().map(|(at, cell)| format!("{cell:<0$}", width(at)));
            writeln!(f, "{}", cells.collect::<String>().trim_end())?;
        }
        Ok(())
    }
}

impl NodeReport {
    fn row(&self) -> [String; 6] {
        let Sighting { name, address, status, lag, .. } = &self.sighting;
        let state = match status.state {
            State::Down if !self.pids.is_empty() => "down (its process does not answer)".to_owned(),
            state => state.to_string(),
        };
        [
            name.clone(),
            state,
            address.clone(),
            status.position().map(|position| position.to_string()).unwrap_or_default(),
            lag.map(|lag| lag.to_string()).unwrap_or_default(),
            self.pids.iter().map(u32::to_string).collect::<Vec<_>>().join(" "),
        ]
    }
}

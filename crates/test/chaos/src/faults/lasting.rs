//! Faults that the cluster must get over by itself, while they last.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::Signal;
use node::Role;
use node::processes::{Process, Processes};
use socket2::{SockFilter, SockRef};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_postgres::{Config, NoTls};
use tokio_util::task::AbortOnDropHandle;

use super::Strike;
use super::network::{Link, Trouble};
use crate::clients::persist;

const STOPPED_FOR: Duration = Duration::from_millis(290);
const RUNNING_FOR: Duration = Duration::from_millis(10);

impl Strike<'_> {
    pub(super) async fn slow_node(&mut self) -> Result<()> {
        let Strike { machines, victim, .. } = *self;
        let is_leader = machines.leader().await.is_some_and(|it| it.name == victim.name);
        let signal =
            |processes: &[Process], signal| processes.iter().for_each(|it| it.signal(signal));
        let mut stopped = machines.cluster.processes(&victim.name);
        let starve = async {
            loop {
                signal(&stopped, Signal::SIGSTOP);
                let (pause, later) = (sleep(STOPPED_FOR), machines.cluster.processes(&victim.name));
                pause.await;
                signal(&std::mem::replace(&mut stopped, later), Signal::SIGCONT);
                sleep(RUNNING_FOR).await;
            }
        };
        let has_given_way = async || {
            let successor = machines.leader().await.filter(|it| it.name != victim.name);
            successor.map(drop).context("a slow primary leads")
        };
        let meanwhile = async {
            if is_leader {
                persist(has_given_way).await?;
            }
            sleep(self.fault.lasts).await;
            anyhow::Ok(())
        };
        let outcome = tokio::select! {
            never = starve => match never as Infallible {},
            outcome = meanwhile => outcome,
        };
        signal(&stopped, Signal::SIGCONT);
        outcome
    }

    /// Its socket drops all that comes, so its kernel answers nothing.
    pub(super) async fn vanished_client(&mut self) -> Result<()> {
        let lock = "SELECT FROM chaos_lists ORDER BY key DESC LIMIT 1 FOR UPDATE";
        let config: Config = self.machines.config.postgres.url(&self.victim.address).parse()?;
        let hold = async || {
            let socket = TcpStream::connect(&self.victim.address).await?;
            let handle = SockRef::from(&socket).try_clone()?;
            let (client, connection) = config.connect_raw(socket, NoTls).await?;
            let driver = AbortOnDropHandle::new(tokio::spawn(connection));
            client
                .batch_execute(&format!("BEGIN; {lock}; SELECT pg_advisory_xact_lock(0)"))
                .await?;
            anyhow::Ok((handle, client, driver))
        };
        let (socket, _client, _driver) = persist(hold).await?;
        socket.attach_filter(&[SockFilter::new(nix::libc::BPF_RET as u16, 0, 0, 0)])?;
        let freed = self.oltp().run("SELECT pg_advisory_xact_lock(0)").await;
        freed.map(drop).context("the vanished client keeps its locks")
    }

    pub(super) async fn lost_zone(&mut self) -> Result<()> {
        let Strike { machines, victim, .. } = *self;
        let (mut zone, mut has) = (vec![victim], BTreeSet::new());
        let others = self.shuffled(|it| matches!(it.role, Role::Safekeeper | Role::Pageserver));
        zone.extend(others.into_iter().filter(|it| has.insert((it.role, it.shard))));
        let peers = || machines.config.members.iter();
        let links = zone.iter().flat_map(|lost| peers().map(|it| Link::new(&lost.name, &it.name)));
        let links = links.flat_map(|link| [link.reversed(), link]).collect();
        let without_it = async {
            machines.kill(&zone).await;
            zone.iter().try_for_each(|member| machines.replace_disk(member, None))?;
            self.await_commit().await?;
            sleep(self.fault.lasts).await;
            let successor =
                persist(async || machines.leader().await.context("no primary leads")).await?;
            let scan = Processes::scan();
            let supervisor = scan.started_with(&machines.cluster.config_file(&successor.name));
            supervisor
                .and_then(|it| scan.postmaster_of(it))
                .inspect(|it| it.signal(Signal::SIGKILL));
            self.await_commit().await
        };
        machines.network.trouble(links, Trouble::Cut, without_it).await?;
        self.start_all(&zone)
    }
}

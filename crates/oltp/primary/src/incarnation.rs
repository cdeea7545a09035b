//! One term as the primary, from the election to the fence.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use logclient::{Archive, Leader, Progress, Witnesses};
use node::clock::BootTime;
use node::holders::Holders;
use node::postgres::Postgres;
use node::{NodeConfig, State, Status};
use pageclient::{PageClient, ReadAt};
use pgformat::boot::Mode;
use postmaster::{Directory, Server, Settings, Standby, stored, stream};
use shim::Channel;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::follower::Follower;
use crate::herald::Herald;
use crate::hindrances::Hindrances;
use crate::leases::Leases;
use crate::replicas::Replicas;
use crate::room::Rooms;
use crate::stored::{Trials, check_login};
use crate::stream::{Source, Stream};
use crate::succession::Succession;
use crate::throttle::Throttle;
use crate::unlogged::Unlogged;
use crate::warmth::Warmth;
use crate::{fork, metrics, pump};

/// How long replies are held for a majority to come back, before clients are told that it is lost.
const LAPSE_MAX: Duration = Duration::from_secs(5);

/// After this another primary gets its turn, as it may reach a pageserver that this one cannot. The
/// wait doubles each time, since the state may instead be gigabytes of multixacts.
const BOOT_STATE_WAIT_MIN: Duration = Duration::from_secs(10);
const BOOT_STATE_WAIT_MAX: Duration = Duration::from_secs(320);

/// A primary that could not boot lets the others try first, and for longer asks none to give way.
const PAUSE_AFTER_FAILED_BOOT: Duration = Duration::from_millis(500);
const NO_OFFER_AFTER_FAILED_BOOT: Duration = Duration::from_secs(10);

const WATCH_INTERVAL: Duration = Duration::from_millis(20);

pub struct Supervisor {
    config: NodeConfig,
    postgres: Postgres,
    pages: PageClient,
    pub throttle: Throttle,
    pub succession: Succession,
    herald: Herald,
    hindrances: Hindrances,
    leases: Leases,
    holders: Holders,
    replicas: Replicas,
    rooms: Rooms,
    warmth: Warmth,
    pub unlogged: Unlogged,
    findings: watch::Receiver<fork::Findings>,
    commit_thread: Handle,
    archive: Archive,
    status: watch::Sender<Status>,
    /// The last boot failed or left settings out, so the next tries what ALTER SYSTEM has stored first.
    doubts_stored_settings: bool,
    boot_state_wait: Duration,
}

/// What must be taken down, in order, however far the boot got.
#[derive(Default)]
struct Incarnation {
    channel: Option<Arc<Channel>>,
    server: Option<Server>,
    has_served: bool,
}

impl Supervisor {
    pub fn new(
        config: NodeConfig,
        commit_thread: Handle,
        status: watch::Sender<Status>,
        archive: Archive,
    ) -> Result<Supervisor> {
        postmaster::settings::check(&config.cluster.postgres.settings)?;
        let postgres = Postgres::of(config.cluster.id)?;
        shim::check_imports(&postgres)?;
        Directory::discard_leftovers(&config.dir);
        let pages = PageClient::new(&config.cluster);
        let throttle = Throttle::start(pages.clone());
        let succession = Succession::new(&config, pages.clone(), throttle.clone())?;
        Ok(Supervisor {
            postgres,
            hindrances: Hindrances::follow(&succession.slowness.pace),
            succession,
            unlogged: Unlogged::new(status.subscribe()),
            findings: fork::watch(config.cluster.clone()),
            holders: Holders::follow(&config),
            rooms: Rooms::watch(&config.cluster),
            throttle,
            pages,
            config,
            herald: Herald::default(),
            leases: Leases::default(),
            replicas: Replicas::default(),
            warmth: Warmth::new()?,
            commit_thread,
            archive,
            status,
            doubts_stored_settings: false,
            boot_state_wait: BOOT_STATE_WAIT_MIN,
        })
    }

    pub fn routes(&self) -> axum::Router {
        self.succession
            .routes(self.config.cluster.epoch)
            .merge(self.leases.routes())
            .merge(self.replicas.routes())
            .merge(self.warmth.routes())
            .merge(self.unlogged.routes())
            .merge(self.herald.routes(self.config.cluster.epoch, self.commit_thread.clone()))
    }

    /// Waits to be elected, and leads until the term is over.
    pub async fn lead_one_term(&mut self) -> Result<()> {
        let (config, succession) = (self.config.clone(), self.succession.clone());
        let status = self.status.clone();
        let tell = move |problem| status.send_modify(|status| status.problem = problem);
        let witnesses = Witnesses::Awaited(Box::new(tell));
        let campaign = async move { logclient::campaign_with(&config, witnesses).await };
        let campaign = self.commit_thread.spawn(campaign);
        let offering = async {
            if self.status.borrow().problem.is_some() {
                tokio::time::sleep(NO_OFFER_AFTER_FAILED_BOOT).await;
            }
            succession.keep_offering().await
        };
        let follower = Follower::start(&self.config, self.pages.clone(), self.warmth.memory())?;
        let leader = tokio::select! {
            won = campaign => Arc::new(won??),
            never = offering => match never {},
            never = self.warmth.keep_ready(&self.config.cluster, &follower) => match never {},
        };
        let term = leader.term();
        tracing::info!("won term {term} at {}", leader.inherited().end);
        metrics::TERMS.inc();

        let (mut incarnation, unlogged) = (Incarnation::default(), self.unlogged.clone());
        let (reason, gives_way) = tokio::select! {
            Err(reason) = self.boot_and_serve(&leader, follower, &mut incarnation) => (reason, false),
            reason = until_leadership_is_lost(leader.progress()) => (reason, false),
            reason = succession.until_due(&leader, &unlogged) => (reason, true),
        };
        tracing::warn!("term {term} is over: {reason:#}");

        // A successor may commit as soon as the lease is given up, so the gate is shut first.
        if let Some(channel) = &incarnation.channel {
            channel.fence();
        }
        leader.resign().await;
        metrics::WRITES_REFUSED.set(0);
        let problem =
            (!incarnation.has_served && !gives_way).then(|| format!("could not boot: {reason:#}"));
        self.status.send_replace(Status { state: State::Waiting, problem, ..Status::default() });
        if let Some(server) = incarnation.server {
            server.stop().await;
        }
        drop(leader);
        if gives_way {
            // Long enough for a successor to win even if the resignation is lost.
            tokio::time::sleep(self.config.cluster.lease * 2).await;
        } else if !incarnation.has_served {
            tokio::time::sleep(PAUSE_AFTER_FAILED_BOOT).await;
        }
        Ok(())
    }

    async fn boot_and_serve(
        &mut self,
        leader: &Arc<Leader>,
        follower: Follower,
        incarnation: &mut Incarnation,
    ) -> Result<Infallible> {
        let started = Instant::now();
        let cluster = &self.config.cluster;
        let inherited = leader.inherited();
        let wait = self.boot_state_wait;
        self.boot_state_wait = BOOT_STATE_WAIT_MAX.min(wait * 2);
        let state = tokio::time::timeout(wait, self.pages.boot_state(inherited.end))
            .await
            .map_err(|_| anyhow!("no pageserver has reached {}", inherited.end))??;
        self.boot_state_wait = BOOT_STATE_WAIT_MIN;
        anyhow::ensure!(
            state.log_end == inherited,
            "a pageserver's log ends at {:?}, not {inherited:?}",
            state.log_end
        );
        // Before the log goes on, so that the follower cannot read past this position.
        let held = follower.finish(&state).await;
        let mut skipped = state.clone();
        let skip = skipped.skip_xids(shim::UNLOGGED_XIDS_MAX);
        let abort = skipped.abort_lost(postmaster::unix_seconds());
        let loaded = skipped.load_settings();
        let overwritten = skipped.declare_overwritten();
        let safe = skipped.declare_safe();
        let mut boot = skipped.boot(Mode::Primary, postmaster::unix_seconds());
        let slots = state.state.slots().clone();
        slots.add_to(&mut boot.directory, state.state.version(), cluster.epoch);
        let stream_plan = stream::Plan::of(&cluster.postgres.settings, &slots)?;
        let next_xid = skipped.state.next_xid();
        drop(skipped);
        let records = [&skip[..], &abort, &loaded, &overwritten, &safe, &boot.checkpoint];
        leader.append(records.concat().into());

        let channel = Channel::for_primary(
            cluster.epoch,
            leader.term(),
            boot.log_end.end,
            next_xid,
            cluster.postgres.cache_bytes,
        )?;
        let channel = self.warmth.begin(channel, held)?;
        channel.set_forked(self.findings.borrow().is_forked);
        channel.expect_slots(slots.lasting_count());
        self.rooms.enforce(&channel);
        incarnation.channel = Some(channel.clone());
        self.unlogged.begin(&channel);
        self.hindrances.begin(&channel);
        let (told, lines) = (channel.clone(), channel.clone());
        leader.before_announcing(move |commit| told.announce(commit));
        std::thread::Builder::new().name("held-lines".into()).spawn(move || {
            if let Err(error) = lines.pass_lines() {
                tracing::warn!("cannot read PostgreSQL's lines for the log: {error}");
                lines.fence();
            }
        })?;
        let pump = pump::run(
            cluster.id,
            boot.log_end,
            channel.clone(),
            leader.clone(),
            self.throttle.clone(),
            self.herald.begin(leader.term(), inherited.end),
        );
        let pump = AbortOnDropHandle::new(self.commit_thread.spawn(pump));
        let pacing = self.throttle.clone().pace_bulk_writers(channel.clone(), cluster.clone());
        let _pacing = AbortOnDropHandle::new(tokio::spawn(pacing));
        let leasing = self.leases.clone().keep(
            cluster.clone(),
            channel.clone(),
            leader.progress(),
            inherited.end,
            crate::holders::recall(cluster.clone(), self.holders.list()),
        );
        let _leasing = AbortOnDropHandle::new(tokio::spawn(leasing));
        let _replicas = self.replicas.begin(channel.clone(), leader.progress());

        let mut settings = Settings::for_primary(&cluster.postgres, &self.config.me()?.address)?
            .with_status_caches(self.postgres.version())?
            .with_definitions_limit(cluster.definitions_bytes())
            .with_stream(&stream_plan)
            .with_tls(&cluster.tls)
            .with_rules(&cluster.hba)
            .with_gateway(&cluster.secret);
        let stored = stored::lines(state.state.auto_conf());
        let is_untried = !stored.is_empty() && !self.doubts_stored_settings;
        if stored::are_all_ignored(cluster) {
            settings.left_out = stored;
        } else if !stored.is_empty() && self.doubts_stored_settings {
            let (postgres, pages) = (Postgres::of(self.config.cluster.id)?, self.pages.clone());
            let standby = Standby { postgres, pages, state, position: inherited.end };
            let trials = Trials { config: &self.config, standby, settings: settings.for_trial() };
            settings.left_out = trials.find_faulty().await;
        }
        let problem = stored::complaint(cluster, &settings.left_out);
        let directory = Directory::write(&self.config.dir, boot.directory, &settings).await?;
        let source = Source {
            config: self.config.clone(),
            archive: self.archive,
            progress: leader.progress(),
        };
        let stream =
            stream_plan.settings.map(|_| Stream::start(directory.path(), source)).transpose()?;
        let _offload = crate::offload::start(directory.path(), cluster.clone())?;
        // A page that the cache lacks is the same at every position since it was evicted. The upper
        // limit keeps a deposed primary from being handed its successor's pages.
        let (booted_at, progress) = (inherited.end, leader.progress());
        let read_at = move |evicted_through: base::Lsn| {
            let not_before = evicted_through.max(booted_at);
            ReadAt { not_before, not_after: not_before.max(progress.borrow().commit) }
        };
        let server = Server::spawn(
            &self.postgres,
            directory,
            &settings,
            &channel,
            self.pages.clone(),
            read_at,
        )?;
        let server = incarnation.server.insert(server);
        self.status.send_modify(|status| status.postmaster_pid = Some(server.pid()));

        self.doubts_stored_settings = true;
        server.ready().await?;
        if is_untried && problem.is_none() {
            check_login(cluster, &self.config.me()?.address).await?;
        }
        self.doubts_stored_settings = problem.is_some();
        incarnation.has_served = true;
        node::cores::place_newcomers();
        tracing::info!("leading, {:?} after the election", started.elapsed());
        metrics::BOOT_SECONDS.set(started.elapsed().as_secs_f64());
        let postmaster_pid = server.pid();
        let problem = problem.or(stream_plan.complaint.map(String::from));
        let told_to_stop = async {
            while !channel.is_asked_to_stop() {
                tokio::time::sleep(WATCH_INTERVAL).await;
            }
            self.succession.stop(&self.unlogged).await;
        };
        tokio::select! {
            () = told_to_stop => Err(anyhow!("PostgreSQL has been told to shut down")),
            stopped = pump => stopped?.context("the log cannot be sent"),
            reason = server.until_gone() => Err(reason),
            never = self.report(leader, &channel, postmaster_pid, problem, stream.as_ref()) => match never {},
        }
    }

    async fn report(
        &self,
        leader: &Leader,
        channel: &Channel,
        postmaster_pid: u32,
        problem: Option<String>,
        stream: Option<&Stream>,
    ) -> Infallible {
        let mut dissent = fork::Dissent::new(&self.config.cluster);
        loop {
            let Progress { commit, lease_until, .. } = *leader.progress().borrow();
            let no_lease = (lease_until < BootTime::now()).then(|| {
                "replies are held because no majority of the safekeepers answers".to_owned()
            });
            let is_forked = self.findings.borrow().is_forked;
            let dissent = dissent.complaint(leader, &self.findings.borrow());
            channel.set_forked(is_forked || dissent.is_some());
            let lack_of_room = self.rooms.enforce(channel);
            self.status.send_replace(Status {
                state: State::Leading,
                term: Some(leader.term()),
                commit: Some(commit),
                written: Some(channel.written()),
                postmaster_pid: Some(postmaster_pid),
                slots: stream.map(Stream::slots).unwrap_or_default(),
                problem: no_lease
                    .or(dissent)
                    .or_else(|| is_forked.then(|| fork::COMPLAINT.to_owned()))
                    .or(lack_of_room)
                    .or_else(|| self.throttle.complaint(commit))
                    .or_else(|| self.succession.fitness.complaint())
                    .or_else(|| self.succession.slowness.verdict())
                    .or_else(|| self.unlogged.complaint())
                    .or_else(|| problem.clone()),
                ..self.hindrances.added_to(Status::default())
            });
            let cache = channel.cache_use();
            metrics::CACHE_BYTES.set(cache.bytes as i64);
            metrics::CACHE_PINNED_BYTES.set(cache.pinned_bytes as i64);
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
    }
}

/// Polls, so that the commit thread does not have to wake this one with every acknowledgement.
async fn until_leadership_is_lost(progress: watch::Receiver<Progress>) -> anyhow::Error {
    loop {
        let Progress { lease_until, deposed, .. } = *progress.borrow();
        if deposed {
            return anyhow!("another primary has been elected");
        }
        if BootTime::now().since(lease_until) > LAPSE_MAX {
            return anyhow!("no majority of the safekeepers has answered for {LAPSE_MAX:?}");
        }
        tokio::time::sleep(WATCH_INTERVAL).await;
    }
}

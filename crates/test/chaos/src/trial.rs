//! One cluster's life: load, episodes of faults with a recovery after each, and the last inspections.

use std::fs;
use std::io::{self, Seek};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::join_all;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use node::Role;
use rand::SeedableRng;
use rand::rngs::StdRng;
use testkit::is_crash;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::checker::{self, Findings};
use crate::clients::{Clients, Landmark, Load, persist};
use crate::crashes::Crashes;
use crate::faults::kinds::Fault;
use crate::faults::plan::Plan;
use crate::faults::{self, Machines, copy_tree};
use crate::history::{Episode, Event, History, Source};

const CALM_BETWEEN_EPISODES: Duration = Duration::from_millis(300);
const AUDIT_EVERY: Duration = Duration::from_secs(2);
const ROWS_AT_WITHIN: Duration = Duration::from_secs(10);

/// Follows the plan, as far as it gets by the deadline, and judges the history.
///
/// The history goes into `evidence`. If it has a violation, so do the plan and the cluster's whole
/// directory.
pub async fn run(
    plan: &Plan,
    deadline: Option<Instant>,
    load: Load,
    evidence: &Path,
) -> Result<(History, Findings)> {
    let seed = plan.seed;
    eprintln!("Seed {seed}: {}", plan.shape);
    let machines =
        Machines::start(&plan.shape.split(' ').collect::<Vec<_>>(), plan.spares, plan.shards_max)
            .await?;
    persist(async || machines.ensure_whole(None).await).await?;
    let mut clients = Clients::start(machines.endpoints(), load, seed).await?;
    if plan.probes {
        clients.probe(Some(machines.config.retention)).await?;
    }
    if plan.has_jobs() {
        clients.prepare_for_jobs().await?;
    }

    let mut so_far = Plan { episodes: Default::default(), ..plan.clone() };
    let episodes = plan.episodes.clone().into_iter();
    let episodes = episodes
        .take_while(|_| deadline.is_none_or(|deadline| Instant::now() < deadline))
        .inspect(|(number, faults)| drop(so_far.episodes.insert(*number, faults.clone())));
    let over = CancellationToken::new();
    let mut crashes = Crashes::default();
    let suffer = async {
        let _over = over.drop_guard_ref();
        endure(&machines, &clients, episodes, &mut crashes).await
    };
    let (has_recovered, ()) = tokio::join!(suffer, audit(&machines, &clients, seed, &over));
    if has_recovered {
        let passed = clients.shared.await_probes().await;
        clients.shared.recorder.inspect("every probe passes in the end", passed);
    }
    clients.finish().await;
    if has_recovered {
        inspect(&machines, &clients).await;
        let rebuilt = machines
            .config
            .with_role(Role::Pageserver)
            .map(|it| machines.cluster.metric(&it.name, "tidemark_pageserver_rebuilt_pages_total"));
        let rebuilt: f64 = join_all(rebuilt).await.into_iter().sum();
        eprintln!("Since they last started, pageservers rebuilt {rebuilt} pages from Parquet.");
        let batched = machines.config.with_role(Role::Gateway).map(|it| {
            machines.cluster.reported_metric(&it.name, "tidemark_gateway_batched_requests_total")
        });
        let batched: f64 = join_all(batched).await.into_iter().flatten().sum();
        eprintln!("Since they last started, gateways sent {batched} requests in batches.");
    }
    crashes.look(&machines, &clients.shared.recorder);
    clients.shared.recorder.inspect("every image agrees with the lake", find_refusals(&machines));
    clients.shared.recorder.inspect("no log holds a secret", find_secrets(&machines));

    let history = clients.shared.recorder.take();
    let findings = checker::check(&history);
    fs::create_dir_all(evidence)?;
    history.save(&evidence.join(format!("{seed}.jsonl.zst")))?;
    if !findings.is_empty() {
        so_far.save(&evidence.join(format!("{seed}.plan.jsonl")))?;
        let kept = evidence.join(format!("{seed}.cluster"));
        let _ = fs::remove_dir_all(&kept);
        machines.kill(&machines.config.members.iter().collect::<Vec<_>>()).await;
        copy_tree(machines.cluster.dir(), &kept).await?;
        eprintln!("The cluster's files and logs are in {}.", kept.display());
    }
    Ok((history, findings))
}

/// Stops at the first episode from which the cluster does not recover, and says whether there was none.
async fn endure(
    machines: &Machines,
    clients: &Clients,
    episodes: impl Iterator<Item = (u32, Vec<Fault>)>,
    crashes: &mut Crashes,
) -> bool {
    let recorder = &clients.shared.recorder;
    if !recorder.inspect("the cluster serves before any fault", recover(machines, clients).await) {
        return false;
    }
    for (number, faults) in episodes {
        sleep(CALM_BETWEEN_EPISODES).await;
        eprintln!("Episode {number}");
        let episode = async {
            let is_contained = faults::are_contained(&faults);
            if is_contained {
                faults::await_bystander(machines, &clients.shared).await?;
            }
            let began = recorder.now();
            let (kinds, mut outcome) = faults::inject(machines, &clients.shared, &faults).await;
            let healed = recorder.now();
            if outcome.is_ok() {
                outcome = recover(machines, clients).await.context("after healing");
            }
            // One that fails, or that the cluster does not outlive, is judged too.
            let recovered = recorder.now();
            let episode = Episode { number, kinds, is_contained, began, healed, recovered };
            recorder.record(Event::Episode(episode));
            outcome
        };
        if !recorder.inspect(&format!("the cluster survives episode {number}"), episode.await) {
            return false;
        }
        crashes.look(machines, recorder);
    }
    true
}

/// Waits until both endpoints serve and every node has caught up. Only then may another disk be lost.
async fn recover(machines: &Machines, clients: &Clients) -> Result<()> {
    let (shared, healed) = (&clients.shared, clients.shared.recorder.now());
    let position = machines.commit_position().await;
    persist(async || {
        machines.ensure_whole(position).await?;
        ensure!(shared.has_served(Source::Gateway, healed), "nothing commits through the gateway");
        ensure!(shared.has_served(Source::Latest, healed), "latest is refused");
        let has_none = clients.endpoints.replicas.is_empty();
        ensure!(has_none || shared.has_served(Source::Replica, healed), "no replica answers");
        Ok(())
    })
    .await
}

/// Compares the two views at past positions, faults or no faults.
async fn audit(machines: &Machines, clients: &Clients, seed: u64, over: &CancellationToken) {
    let mut rng = StdRng::seed_from_u64(seed);
    while over.run_until_cancelled(sleep(AUDIT_EVERY)).await.is_some() {
        if let Some(landmark) = clients.shared.some_landmark(&mut rng) {
            // A fault may keep it from an answer, and the position may have expired. That is recorded.
            let _ = audit_at(machines, clients, &landmark).await;
        }
    }
}

/// Fails if anybody gave no answer. Whatever else goes wrong is a violation, whatever the faults.
async fn audit_at(machines: &Machines, clients: &Clients, landmark: &Landmark) -> Result<()> {
    let (shared, began) = (&clients.shared, clients.shared.recorder.now());
    let mut compared = None;
    let run = async {
        let mut command = machines.cluster.command(&["rows-at", &landmark.position.to_string()]);
        let mut log = tempfile::tempfile()?;
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(log.try_clone()?);
        let mut rows_at = command.spawn()?;
        let pid = Pid::from_raw(rows_at.id().context("it has ended")?.cast_signed());
        let mut lines = BufReader::new(rows_at.stdout.take().expect("it is piped")).lines();
        if let Some(url) = timeout(ROWS_AT_WITHIN, lines.next_line()).await.unwrap_or(Ok(None))? {
            compared = Some(clients.compare_at(landmark, &url).await);
        }
        kill(pid, Signal::SIGINT)?;
        let status =
            timeout(testkit::PATIENCE, rows_at.wait()).await.context("it does not end")??;
        log.rewind()?;
        let said = io::read_to_string(log)?;
        let was_killed = status.signal().is_some_and(|signal| signal != Signal::SIGINT as i32);
        ensure!(!was_killed && !is_crash(&said), "{status}: {said}");
        Ok(said)
    };
    let said = run.await.inspect_err(|error| {
        shared
            .refute("`rows-at` ends when it is told to, and no sooner", format_args!("{error:#}"));
    })?;
    compared.unwrap_or_else(|| {
        let error = anyhow!("`rows-at` gave no address: {said}");
        shared.record_refusal(Source::RowsAt, began, &error);
        Err(error)
    })
}

async fn inspect(machines: &Machines, clients: &Clients) {
    let audit = persist(async || audit_at(machines, clients, &clients.new_landmark().await?).await);
    clients.shared.recorder.inspect("an audit is answered in the end", audit.await);

    let mut amcheck = testkit::postgres_program("pg_amcheck");
    amcheck.args(["--install-missing", "--heapallindexed", "--parent-check", "--table=chaos_*"]);
    amcheck.arg(&clients.endpoints.oltp);
    let checks = [
        ("tables and indexes are sound", amcheck),
        ("all is published", machines.cluster.command(&["checkpoint"])),
        ("the two views are the same", machines.cluster.command(&["verify"])),
    ];
    for (claim, mut command) in checks {
        let outcome = async {
            let output = timeout(testkit::PATIENCE, command.output()).await??;
            let said = [output.stdout, output.stderr].concat();
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&said));
            Ok(())
        };
        clients.shared.recorder.inspect(claim, outcome.await);
    }
}

/// A pageserver that finds its two forms of a table to differ keeps the pages, and no client can tell.
fn find_refusals(machines: &Machines) -> Result<()> {
    machines.cluster.refused_image().map_or(Ok(()), |line| bail!("{line}"))
}

fn find_secrets(machines: &Machines) -> Result<()> {
    let config = &machines.config;
    let secrets = [&config.secret, &config.postgres.password].into_iter();
    let secrets: Vec<_> = secrets.chain(&config.store.secret_key).map(|it| it.reveal()).collect();
    for member in &config.members {
        let log = machines.cluster.log(&member.name);
        ensure!(!secrets.iter().any(|secret| log.contains(secret)), "that of {} does", member.name);
    }
    Ok(())
}

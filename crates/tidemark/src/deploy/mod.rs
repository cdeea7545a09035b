//! `tidemark deploy`: a cluster on real machines, from one file. `docs/deploying.md` walks through it.
//!
//! The directory of a deployment is that of a cluster with no node of its own, so `status`,
//! `verify` and the other commands that only talk to nodes work from it as they do after `up`.

mod applied;
mod bundle;
pub mod founding;
mod layout;
mod numbering;
pub mod place;
pub mod services;
pub mod standing_by;
mod zones;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use logclient::Census;
use logclient::protocol::member_id;
use node::{ClusterConfig, Member, Role};
use pgformat::genesis::Genesis;

use crate::cluster_dir::{ClusterDir, PASSABLE, PRIVATE, ensure_dir, remove_dir};
use crate::restore::voters;
use crate::unlogged::Unlogged;
use crate::{create, interruption, output, progress, status, up};
use layout::Layout;

#[derive(Subcommand)]
pub enum Step {
    /// Make each machine's configuration and systemd units. Run it again when the file changes
    Prepare {
        /// Says which nodes run on which machine
        file: PathBuf,
        #[command(flatten)]
        unlogged: Unlogged,
    },
    /// Create the database, once the nodes are running, and wait until it answers
    Found,
    /// Restart every node, one at a time, with what has been installed on its machine
    Restart {
        #[command(flatten)]
        unlogged: Unlogged,
    },
}

pub async fn run(dir: &ClusterDir, step: Step) -> Result<()> {
    match step {
        Step::Prepare { file, unlogged } => {
            if let Some(cluster) = dir.load_if_created()?.filter(|_| dir.is_deployed()) {
                unlogged.check_upgrade(dir, &cluster).await?;
            }
            prepare(dir, &file).await
        }
        Step::Restart { unlogged } => {
            ensure!(dir.is_deployed(), "{} holds no deployment; give --dir", dir.root().display());
            crate::maintenance::restart(dir, unlogged).await?;
            numbering::number_first(dir).await
        }
        Step::Found => tokio::select! {
            outcome = found(dir) => outcome,
            () = interruption()? => anyhow::bail!("interrupted; running this again is safe"),
        },
    }
}

async fn prepare(dir: &ClusterDir, file: &Path) -> Result<()> {
    let mut layout = Layout::read(file)?;
    let options = layout.options()?;
    node::postgres::require_beyond_reach(dir.root())?;
    ensure_dir(dir.root(), PASSABLE)?;
    let existing = dir.load_if_created()?;
    let has_certificates = existing.as_ref().is_some_and(|it| it.tls.config().is_some());
    let mut applied = applied::read(dir)?;
    let last = existing.clone();
    let (mut cluster, before) = match existing {
        Some(mut cluster) => {
            ensure!(dir.is_deployed(), "{} holds a cluster that \"up\" made", dir.root().display());
            let members = [&cluster.members[..], &cluster.spares.members].concat();
            let applied = applied::parse(&applied.options)?;
            if applied.port_base() != options.port_base() {
                progress(
                    "The nodes that stay on their machines keep their ports, whatever --port says.",
                );
            }
            let tls = cluster.tls.clone();
            applied.undo(&mut cluster)?;
            options.adjust(&mut cluster)?;
            cluster.tls.check_may_follow(&tls)?;
            (cluster, members)
        }
        None => {
            node::postgres::require_unshared(dir.root())?;
            ensure_dir(&dir.machines(), PRIVATE)?;
            ensure_dir(&dir.creating(), PRIVATE)?;
            let (password, genesis) = create::make_or_reuse_genesis(dir, &options)?;
            let id = Genesis::decode(&genesis)?.cluster_id();
            (options.new_cluster(dir, id, password)?, Vec::new())
        }
    };
    let taken = std::mem::replace(&mut applied.restored, layout.restored());
    layout.pass_over(taken);
    layout.apply(&mut cluster, &before, options.port_base())?;
    let weaknesses = zones::weaknesses(&cluster.members, &cluster.spares.zones);
    // One that runs may have lost a zone, and must be mended step by step.
    if let (true, Some(fatal)) = (dir.creating().is_dir(), weaknesses.fatal.first()) {
        anyhow::bail!("{fatal}; spread the nodes over three zones, or leave [zones] out");
    }
    for weakness in weaknesses.fatal.iter().chain(&weaknesses.lesser) {
        progress(format_args!("Warning: {weakness}."));
    }
    if !has_certificates {
        layout.certify(&mut cluster)?;
    }
    applied.retire(&before, &cluster)?;
    if let Some(last) = last {
        refuse_moving_a_voter(&last, &cluster).await?;
        cluster.layout = numbering::of_next(&last, &cluster).await;
    }
    // Those that were prepared may be running already, and wait for each other.
    let safekeepers = cluster.with_role(Role::Safekeeper).map(|it| &it.name);
    ensure!(
        !dir.creating().is_dir() || safekeepers.eq(&cluster.founders),
        "this deployment was prepared with {}, and is not founded yet; found it with those and then \
         use \"tidemark safekeepers\", or delete {} and all that was installed from it",
        cluster.founders.join(", "),
        dir.root().display()
    );
    dir.save(&cluster)?;
    applied.options.clone_from(&layout.options);
    applied.write(dir)?;
    for host in layout.hosts() {
        output(bundle::write(dir, &layout, &cluster, host)?.display())?;
    }
    bundle::write_for_prometheus(dir, &cluster)?;
    progress(
        "Copy each of these directories to its machine, and run its \"install\" there as root.",
    );
    Ok(())
}

/// The others would go on looking for it where it was. Once the log is lost, a restore may go on anywhere.
async fn refuse_moving_a_voter(last: &ClusterConfig, next: &ClusterConfig) -> Result<()> {
    let after = next.nodes().with_role(Role::Safekeeper);
    let mut moved = last.nodes().with_role(Role::Safekeeper);
    moved.retain(|old| after.iter().any(|new| new.name == old.name && new.address != old.address));
    if moved.is_empty() || next.epoch != last.epoch {
        return Ok(());
    }
    let census = Census::take(last, Default::default()).await;
    match moved.iter().find(|it| census.roster.duty(member_id(&it.name)).is_some()) {
        Some(Member { name, address, .. }) if voters::can_commit(&census) => anyhow::bail!(
            "{name} is a member at {address}, and cannot move while the cluster runs; give the new \
             one a new name, and then run \"tidemark safekeepers replace {name} --with NEW=HOST:PORT\""
        ),
        _ => Ok(()),
    }
}

async fn found(dir: &ClusterDir) -> Result<()> {
    let cluster = dir.load()?;
    ensure!(dir.is_deployed(), "run \"tidemark deploy prepare\" first");
    if dir.creating().is_dir() {
        for store in cluster.with_role(Role::Store) {
            let answer = status::ask(&cluster, store).await;
            answer
                .with_context(|| format!("{} does not answer at {}", store.name, store.address))?;
        }
        create::claim_bucket(&cluster, create::saved_genesis(dir)?).await?;
        remove_dir(&dir.creating())?;
    }
    progress("Waiting for both endpoints to answer.");
    output(up::await_endpoints(&cluster, &mut []).await?)
}

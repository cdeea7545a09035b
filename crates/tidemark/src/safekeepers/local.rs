//! Makes and deletes the safekeepers of a cluster on this machine, around a change of members.

use std::fs::{self, File};

use anyhow::{Context, Result};
use base::Lsn;
use logclient::protocol::{configured_seats, member_id, seat};
use logclient::{Census, Change};
use node::{ClusterConfig, Member, processes};
use quorum::{Duty, Mark, Marks, Roster, Seat};

use crate::cluster_dir::{ClusterDir, remove_dir};
use crate::{nodes, options, progress};

pub struct Local<'a> {
    dir: &'a ClusterDir,
    /// Or one command would delete a safekeeper that another is about to add.
    _lock: File,
}

impl Local<'_> {
    pub fn lock(dir: &ClusterDir) -> Result<Local<'_>> {
        let lock = File::create(dir.lock_file(crate::cluster_dir::Job::Safekeepers))?;
        lock.try_lock()
            .context("another command is changing the safekeepers; wait, or interrupt it")?;
        Ok(Local { dir, _lock: lock })
    }

    /// Starts those that an earlier command was adding, and `count` more, which it gives.
    pub async fn start_joiners(
        &self,
        count: usize,
        census: &Census,
        change: &Change,
    ) -> Result<Vec<Seat>> {
        let lock = self.dir.lock().await?;
        let mut cluster = self.dir.load()?;
        let (roster, marks) = (&census.roster, census.known().marks);
        let mut seats = configured_seats(&cluster);
        seats.retain(|seat| !change.remove.contains(&seat.id));
        let with = |duty| seats.iter().filter(move |seat| roster.duty(seat.id) == duty).cloned();
        // A command that died may have made some that the leader never heard of, or left some that were removed.
        let never_had_log = |seat: &Seat| {
            // A mark shows none between a vote and following the winner.
            let on_disk = safekeeper::last_known(&self.dir.node_config(&cluster, &seat.name));
            marks.of(seat.id).flushed == Lsn::ZERO
                && on_disk.is_ok_and(|it| it.is_none_or(|(_, end)| end == Lsn::ZERO))
        };
        let mut new: Vec<_> = with(None).filter(never_had_log).take(count).collect();
        while new.len() < count {
            let member = self.new_member(&cluster, &marks)?;
            new.push(seat(&member.name, &member.address));
            cluster.members.push(member);
        }
        self.dir.save(&cluster)?;
        drop(lock);
        for joiner in with(Some(Duty::Joining)).chain(new.clone()) {
            nodes::start(self.dir, &joiner.name).await?;
        }
        Ok(new)
    }

    /// No name is used twice, since running nodes keep its old address. The safekeepers have a mark for
    /// each member of this epoch. One that never joined has left only its log file.
    fn new_member(&self, cluster: &ClusterConfig, marks: &Marks) -> Result<Member> {
        let is_unused = |name: &String| {
            cluster.member(name).is_err()
                && marks.of(member_id(name)) == Mark::default()
                && !self.dir.log_file(name).exists()
        };
        let name = (1..).map(|number| format!("safekeeper-{number}")).find(is_unused);
        let (address, admin_address) = options::free_addresses(cluster)?;
        let name = name.context("there is no name left")?;
        Ok(Member::safekeeper(&name, &address, &admin_address))
    }

    pub async fn delete_all_but(self, roster: &Roster) -> Result<()> {
        let _lock = self.dir.lock().await?;
        let mut cluster = self.dir.load()?;
        for Seat { id, name, .. } in configured_seats(&cluster) {
            if roster.duty(id).is_none() {
                processes::end(&self.dir.homes_of(&name)).await?;
                remove_dir(&self.dir.node_dir(&name))?;
                fs::remove_file(self.dir.config_file(&name)).ok();
                cluster.members.retain(|member| member.name != name);
                self.dir.save(&cluster)?;
                progress(format_args!("Deleted {name}."));
            }
        }
        Ok(())
    }
}

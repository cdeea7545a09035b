//! How the cores are divided on a machine that has a gateway and a primary.
//!
//! A transaction runs for a tenth of a millisecond, and one that wakes behind a scan waits for several.
//! So while transactions keep the machine busy, the gateway *claims* the division, and the machine's other
//! nodes keep to their shares. At all other times every thread may run anywhere.
//!
//! A claim is a name among the machine's abstract sockets, so it ends with its gateway, and only one
//! cluster has it. All this is for speed alone, and whatever is refused is done without. See journal 111.

use std::fs;
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

use crate::processes::{Process, Processes};
use crate::{Member, NodeConfig, Role, tls};

/// With fewer, there are none to spare for the commit path, and little to gain.
const CORES_MIN: usize = 8;
/// With fewer, the shares are too small to even out their own bursts.
const CLAIMED_CORES_MIN: usize = 16;
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// The names of the threads that every commit waits for.
const COMMIT_THREADS: [&str; 5] = ["commit", "engine", "progress", "gate", "roll-calls"];
/// That of a waiting primary's, which follows the log.
pub const FOLLOWER_THREAD: &str = "follow";
pub(crate) const WRITE_BEHIND_THREAD: &str = "write-behind";
/// A primary's threads that hold a core in the kernel for milliseconds. The shim names the last. See journal 450.
const CHORE_THREADS: [&str; 3] = [FOLLOWER_THREAD, WRITE_BEHIND_THREAD, "huge-pages"];
const BACKGROUND_ROLES: [Role; 3] = [Role::Pageserver, Role::Query, Role::Store];

/// Every node of the machine works out the same one.
#[derive(Debug, PartialEq)]
pub struct Division {
    all: Vec<usize>,
    /// For pageservers, query nodes, the local store, and what safekeepers do besides committing.
    pub background: Vec<usize>,
    /// Each for one of the gateway's workers, and its backends.
    pub transactions: Vec<usize>,
    commit: Vec<usize>,
    cluster: String,
}

/// The division holds until this is dropped.
pub struct Claim {
    _names: [UnixDatagram; 2],
}

impl Division {
    pub fn of(config: &NodeConfig) -> Option<Division> {
        let host = |it: &Member| it.admin_address.rsplit_once(':').map(|it| it.0.to_owned());
        let (own, all) = (host(config.me().ok()?), allowed());
        // Under a quota of time, all containers are allowed the same cores, and would choose the same.
        if std::thread::available_parallelism().ok()?.get() != all.len() {
            return None;
        }
        let is_here = |it: &&Member| tls::is_loopback(&it.admin_address) || host(it) == own;
        let here = Vec::from_iter(config.cluster.members.iter().filter(is_here));
        let is_private = |it: &&Member| it.role == Role::Gateway && tls::is_loopback(&it.address);
        let roles = Vec::from_iter(here.iter().map(|it| it.role));
        let cluster = config.cluster.secret.derive("the name of a claim on cores");
        Division::among(all, &roles, here.iter().any(is_private), &cluster.reveal()[..16])
    }

    /// The first cores are left to the applications, if they can only be on this machine.
    fn among(all: Vec<usize>, roles: &[Role], has_clients: bool, cluster: &str) -> Option<Self> {
        let count = all.len();
        if count < CORES_MIN || !roles.contains(&Role::Gateway) || !roles.contains(&Role::Primary) {
            return None;
        }
        let has_background = BACKGROUND_ROLES.iter().any(|role| roles.contains(role));
        let ours = &all[if has_clients { count / 8 } else { 0 }..];
        let (background, rest) = ours.split_at(if has_background { count / 4 } else { 0 });
        let (transactions, commit) = rest.split_at(rest.len() - (3 * count / 32).max(2));
        let [background, transactions, commit] = [background, transactions, commit].map(Vec::from);
        Some(Division { all, background, transactions, commit, cluster: cluster.to_owned() })
    }

    /// Fails while another cluster has these cores.
    pub fn claim(&self) -> Option<Claim> {
        let bind = |whose| UnixDatagram::bind_addr(&self.name(whose)?);
        let is_large = self.all.len() >= CLAIMED_CORES_MIN;
        is_large.then(|| Some(Claim { _names: [bind("any").ok()?, bind(&self.cluster).ok()?] }))?
    }

    fn is_claimed(&self) -> bool {
        let connect = || UnixDatagram::unbound()?.connect_addr(&self.name(&self.cluster)?);
        connect().is_ok()
    }

    /// A node that is allowed other cores than its gateway has been placed by hand, and sees no claim.
    fn name(&self, whose: &str) -> io::Result<SocketAddr> {
        let (first, last, count) = (self.all[0], self.all[self.all.len() - 1], self.all.len());
        SocketAddr::from_abstract_name(format!("tidemark-cores/{first}-{last}/{count}/{whose}"))
    }

    fn place_this_node(&self, role: Role, is_claimed: bool) {
        let or_all = |share: &[usize]| set_of(if is_claimed { share } else { &self.all });
        let (own, commit) = (std::process::id(), or_all(&self.commit));
        let shared = or_all(&[&self.background[..], &self.transactions].concat());
        let background = if self.background.is_empty() { shared } else { or_all(&self.background) };
        for Process { pid, .. } in Processes::scan().family_of(own) {
            let share = match role {
                Role::Primary | Role::Gateway if pid == own => None,
                // A backend that has joined its worker stays there.
                Role::Primary if allowed_for(pid).len() > 1 => Some(shared),
                Role::Primary | Role::Gateway => continue,
                _ => Some(background),
            };
            place(pid, |name| match name {
                _ if COMMIT_THREADS.contains(&name) => (pid == own).then_some(commit),
                _ if CHORE_THREADS.contains(&name) => Some(background),
                _ => share,
            });
        }
    }
}

static ARE_DIVIDED: AtomicBool = AtomicBool::new(false);

/// Whether transactions keep this machine busy, so that other work should keep out of their way.
pub fn are_divided() -> bool {
    ARE_DIVIDED.load(Ordering::Relaxed)
}

static HAS_NEWCOMERS: AtomicBool = AtomicBool::new(false);

/// For a node that has begun a process or a thread whose share is not its parent's.
pub fn place_newcomers() {
    HAS_NEWCOMERS.store(true, Ordering::Relaxed);
}

/// Keeps this node to its share whenever the division is claimed.
pub fn follow_claims(config: &NodeConfig) -> anyhow::Result<()> {
    let (role, Some(division)) = (config.me()?.role, Division::of(config)) else { return Ok(()) };
    let follow = move || {
        let mut seen = [false; 2];
        loop {
            std::thread::sleep(LOOK_EVERY);
            let is_claimed = division.is_claimed();
            ARE_DIVIDED.store(is_claimed, Ordering::Relaxed);
            // Twice, since a thread that was born meanwhile has its parent's old cores.
            if (HAS_NEWCOMERS.swap(false, Ordering::Relaxed) && is_claimed)
                || seen != [is_claimed; 2]
            {
                division.place_this_node(role, is_claimed);
            }
            seen = [seen[1], is_claimed];
        }
    };
    Ok(std::thread::Builder::new().name("cores".into()).spawn(follow).map(drop)?)
}

fn place(process: u32, cores_of: impl Fn(&str) -> Option<CpuSet>) {
    for thread in fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
        let name = fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
        if let Some(id) = thread.file_name().to_str().and_then(|it| it.parse().ok())
            && let Some(cores) = cores_of(name.trim_end())
        {
            sched_setaffinity(Pid::from_raw(id), &cores).ok();
        }
    }
}

/// Those that the calling thread may run on.
pub fn allowed() -> Vec<usize> {
    allowed_for(0)
}

pub fn allowed_for(thread: u32) -> Vec<usize> {
    let allowed = sched_getaffinity(Pid::from_raw(thread as i32)).unwrap_or_default();
    (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true)).collect()
}

pub fn bind_this_thread(cores: &[usize]) {
    sched_setaffinity(Pid::from_raw(0), &set_of(cores)).ok();
}

/// Lowers the calling thread's priority, and that of the threads which it starts from now on.
#[expect(unsafe_code)]
pub fn be_nice(niceness: i32) {
    // SAFETY: it takes and gives a number. If it fails, the priority stays.
    unsafe { nix::libc::nice(niceness) };
}

/// All threads of this process, but for those of one name.
pub fn bind_threads_except(name: &str, cores: &[usize]) {
    place(std::process::id(), |it| (it != name).then(|| set_of(cores)));
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core).expect("it came from such a set"));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: [Role; 4] = [Role::Gateway, Role::Primary, Role::Safekeeper, Role::Query];

    #[test]
    fn shares_follow_the_cores_and_the_roles() {
        let shares = |count, roles: &[Role], has_clients| {
            let it = Division::among(Vec::from_iter(0..count), roles, has_clients, "")?;
            Some([it.background.len(), it.transactions.len(), it.commit.len()])
        };
        assert_eq!(shares(32, &ALL, true), Some([8, 17, 3]));
        assert_eq!(shares(64, &ALL, false), Some([16, 42, 6]));
        assert_eq!(shares(8, &ALL[..2], false), Some([0, 6, 2]));
        assert_eq!([shares(2, &ALL, true), shares(64, &ALL[1..], false)], [None; 2]);
    }

    #[test]
    fn one_cluster_at_a_time_has_the_cores_and_only_its_nodes_see_that() {
        // No machine has these, so no running cluster is in the way.
        let first = usize::from(rand::random::<u16>()) + 10_000;
        let of = |it| Division::among(Vec::from_iter(first..first + 32), &ALL, true, it).unwrap();
        let claim = of("one").claim().unwrap();
        assert!(of("one").is_claimed());
        assert!(of("other").claim().is_none() && !of("other").is_claimed());
        drop(claim);
    }
}

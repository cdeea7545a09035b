//! A family of clusters that upload, merge, split, restore and sweep, while branches are made, detached
//! and deleted. Each request is a step of its own, any task may be killed between two, a listing may
//! miss anything, and a deletion may arrive however late. No live manifest may name a missing object.

use std::collections::{BTreeMap, BTreeSet};

use base::{Lsn, Mark};
use loans::{Lent, Loan, Names, Register, Standing, Unusable, unsecured};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const SEEDS: u64 = 400;
const STEPS: usize = 2000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    None,
    SweepIgnoresLoans,
    SweepReadsLoansFirst,
    LoansAreFoundByListing,
    UnreadableListIsEmpty,
    NoSecondLook,
    ParentsLoanIsNotChecked,
    LoanIsReturnedFirst,
    LenderIsDeleted,
    SweepTakesLaterGenerations,
}

/// A name, with the cluster whose bucket has it.
type Object = (usize, String);

#[derive(Default)]
struct Cluster {
    /// Its manifests are there, and its deed has not been revoked.
    is_live: bool,
    is_revoked: bool,
    /// A command has its directory's lock.
    is_locked: bool,
    objects: Names,
    lists: BTreeMap<String, Names>,
    register: Register,
    manifest: BTreeSet<Object>,
    unpublished: Names,
    generation: u64,
    shards: u32,
    lenders: Vec<usize>,
}

#[derive(Default)]
struct Task {
    kind: Kind,
    cluster: usize,
    step: usize,
    generation: u64,
    names: Names,
    wanted: BTreeSet<Object>,
    register: Register,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Kind {
    #[default]
    Sweep,
    Create,
    Delete,
    Detach,
}

struct World {
    bug: Bug,
    random: StdRng,
    clusters: Vec<Cluster>,
    tasks: Vec<Task>,
    deletions: Vec<Object>,
    serial: u64,
    /// Branches that were made, and objects that only a loan kept.
    made: usize,
    spared: usize,
}

fn mark(cluster: usize) -> Mark {
    Mark(cluster as u64)
}

fn generation_in(name: &str) -> u64 {
    name.split('/').nth(2).unwrap().parse().unwrap()
}

impl Cluster {
    fn needs(&self, owner: usize) -> Names {
        self.manifest.iter().filter(|it| it.0 == owner).map(|it| it.1.clone()).collect()
    }
}

impl World {
    fn upload(&mut self, at: usize) -> String {
        self.serial += 1;
        let cluster = &mut self.clusters[at];
        let shard = self.random.random_range(0..cluster.shards);
        let name = format!("pages/{shard}/{}/{}", cluster.generation, self.serial);
        cluster.objects.insert(name.clone());
        name
    }

    fn work(&mut self, at: usize) {
        match self.random.random_range(0..20) {
            0..6 => {
                let name = self.upload(at);
                self.clusters[at].unpublished.insert(name);
            }
            6..12 => {
                let cluster = &mut self.clusters[at];
                let new = std::mem::take(&mut cluster.unpublished);
                cluster.manifest.extend(new.into_iter().map(|name| (at, name)));
            }
            // A merge, or retention.
            12..17 => self.clusters[at].manifest.retain(|_| self.random.random_bool(0.8)),
            // A split copies some layers under new names.
            17 => {
                self.clusters[at].shards += 1;
                for old in self.clusters[at].manifest.clone() {
                    if self.random.random_bool(0.5) {
                        let copy = (at, self.upload(at));
                        self.clusters[at].manifest.remove(&old);
                        self.clusters[at].manifest.insert(copy);
                    }
                }
            }
            // Another uploader takes over, or a restore gives up the newest layers too.
            choice => {
                let cluster = &mut self.clusters[at];
                cluster.generation += 1;
                cluster.unpublished.clear();
                if choice == 19 {
                    cluster.manifest.pop_last();
                }
            }
        }
    }

    fn begin(&mut self, kind: Kind, at: usize) {
        let mut task = Task { kind, cluster: at, ..Task::default() };
        if kind == Kind::Create {
            let mut lenders = vec![at];
            lenders.extend(&self.clusters[at].lenders);
            task.cluster = self.clusters.len();
            self.clusters.push(Cluster { lenders, shards: 1, ..Cluster::default() });
        }
        let cluster = &mut self.clusters[task.cluster];
        task.generation = cluster.generation;
        if kind == Kind::Sweep || at + usize::from(kind == Kind::Create) > 0 && !cluster.is_locked {
            cluster.is_locked |= kind != Kind::Sweep;
            self.tasks.push(task);
        }
    }

    /// Each of these gives `None` when the task has ended.
    fn sweep(&mut self, task: &mut Task) -> Option<()> {
        let (bug, at) = (self.bug, task.cluster);
        let cluster = &self.clusters[at];
        cluster.is_live.then_some(())?;
        match task.step {
            0 => {
                task.names = cluster.objects.clone();
                task.names.retain(|_| self.random.random_bool(0.9));
                task.register = cluster.register.clone();
            }
            1 => {
                // An uploader that was deposed knows nothing of its successor's layers.
                let (needed, ours) = (cluster.needs(at), task.generation);
                let limit = if bug == Bug::SweepTakesLaterGenerations { u64::MAX } else { ours };
                task.names.retain(|name| {
                    let generation = generation_in(name);
                    let is_published = generation <= ours && needed.contains(name);
                    let is_unpublished = generation == ours && cluster.unpublished.contains(name);
                    let standing = Standing { generation, is_published, is_unpublished };
                    standing.is_unneeded(if generation > ours { limit } else { ours })
                });
            }
            2 if bug == Bug::SweepReadsLoansFirst => {}
            2 => task.register = cluster.register.clone(),
            _ => {
                let list = |key: &str| {
                    let found = cluster.lists.get(key).cloned();
                    match (found.filter(|_| self.random.random_bool(0.9)), bug) {
                        (_, Bug::SweepIgnoresLoans) => Ok(Names::new()),
                        (Some(_), Bug::LoansAreFoundByListing) if self.random.random_bool(0.1) => {
                            Ok(Names::new())
                        }
                        (None, Bug::UnreadableListIsEmpty) => Ok(Names::new()),
                        (found, _) => found.ok_or(Unusable::Missing),
                    }
                };
                let lent = Lent::of(&task.register, list).ok();
                for name in &task.names {
                    match Lent::frees(lent.as_ref(), name) {
                        true => self.deletions.push((at, name.clone())),
                        false => self.spared += usize::from(lent.is_some()),
                    }
                }
                return None;
            }
        }
        Some(())
    }

    fn create(&mut self, task: &mut Task) -> Option<()> {
        let (branch, lenders) = (task.cluster, self.clusters[task.cluster].lenders.clone());
        let (parent, count) = (lenders[0], lenders.len());
        let of =
            |lender| task.wanted.iter().filter(move |it| it.0 == lender).map(|it| it.1.clone());
        match task.step {
            step if step < count => {
                let lender = Some(&mut self.clusters[lenders[step]]).filter(|it| it.is_live)?;
                let loan = Loan { name: branch.to_string(), mark: mark(branch), ..Loan::default() };
                lender.register.reserve(&loan).ok()
            }
            step if step == count => {
                task.wanted = self.clusters[parent].manifest.clone();
                Some(())
            }
            step if step <= 2 * count => {
                let (at, key) = (lenders[step - count - 1], branch.to_string());
                let is_checked = at != parent && self.bug != Bug::ParentsLoanIsNotChecked;
                let lender = &mut self.clusters[at];
                lender.lists.insert(key.clone(), of(at).collect());
                lender.register.lend(mark(branch), &key, is_checked.then(|| mark(parent))).ok()
            }
            step if step == 2 * count + 1 => {
                let (lent, needed) = (of(parent).collect(), self.clusters[parent].needs(parent));
                (unsecured(&lent, &needed).is_none() || self.bug == Bug::NoSecondLook).then_some(())
            }
            _ => {
                let generation = task.wanted.iter().map(|it| generation_in(&it.1) + 1).max();
                let new = &mut self.clusters[branch];
                (new.manifest, new.generation) = (task.wanted.clone(), generation.unwrap_or(0));
                new.is_live = true;
                self.made += 1;
                self.clusters[parent].register.complete(mark(branch), Lsn(1)).ok();
                None
            }
        }
    }

    fn delete(&mut self, task: &Task) -> Option<()> {
        let cluster = &mut self.clusters[task.cluster];
        match task.step {
            0 if self.bug == Bug::LenderIsDeleted => {}
            0 => cluster.register.close().ok()?,
            1 if self.bug == Bug::LoanIsReturnedFirst => return self.give_back(task.cluster, 0),
            1 => (cluster.is_live, cluster.is_revoked) = (false, true),
            2 if cluster.is_revoked => cluster.objects.clear(),
            step => return self.give_back(task.cluster, step.saturating_sub(3)),
        }
        Some(())
    }

    fn detach(&mut self, task: &Task) -> Option<()> {
        let at = task.cluster;
        let cluster = Some(&mut self.clusters[at]).filter(|it| it.is_live)?;
        if task.step > 0 {
            return self.give_back(at, task.step - 1);
        }
        let names = Names::from_iter(cluster.manifest.iter().map(|it| it.1.clone()));
        cluster.manifest = names.iter().map(|name| (at, name.clone())).collect();
        cluster.objects.extend(names);
        Some(())
    }

    fn give_back(&mut self, branch: usize, number: usize) -> Option<()> {
        let lender = *self.clusters[branch].lenders.iter().rev().nth(number)?;
        self.clusters[lender].register.give_back(mark(branch));
        self.clusters[lender].lists.remove(&branch.to_string());
        Some(())
    }

    fn step(&mut self) {
        let live = Vec::from_iter((0..self.clusters.len()).filter(|it| self.clusters[*it].is_live));
        let at = live[self.random.random_range(0..live.len())];
        match self.random.random_range(0..100) {
            0..22 => self.work(at),
            22..30 => self.begin(Kind::Sweep, at),
            30..33 if live.len() < 5 => self.begin(Kind::Create, at),
            33 => self.begin(Kind::Delete, at),
            34 => self.begin(Kind::Detach, at),
            35 => {
                let any = self.random.random_range(0..self.clusters.len());
                self.begin(Kind::Delete, any)
            }
            36..48 => {
                let arrived = self.deletions.extract_if(.., |_| self.random.random_bool(0.3));
                arrived.for_each(|(at, name)| _ = self.clusters[at].objects.remove(&name));
            }
            _ if self.tasks.is_empty() => {}
            _ => {
                let mut task =
                    self.tasks.swap_remove(self.random.random_range(0..self.tasks.len()));
                let goes_on = match task.kind {
                    _ if self.random.random_bool(0.03) => None,
                    Kind::Sweep => self.sweep(&mut task),
                    Kind::Create => self.create(&mut task),
                    Kind::Delete => self.delete(&task),
                    Kind::Detach => self.detach(&task),
                };
                match goes_on {
                    Some(()) => self.tasks.push(Task { step: task.step + 1, ..task }),
                    None => self.clusters[task.cluster].is_locked &= task.kind == Kind::Sweep,
                }
            }
        }
    }

    fn loss(&self) -> Option<&Object> {
        let mut named = self.clusters.iter().filter(|it| it.is_live).flat_map(|it| &it.manifest);
        named.find(|(owner, name)| !self.clusters[*owner].objects.contains(name))
    }
}

fn run(seed: u64, bug: Bug) -> Result<World, String> {
    let mut world = World {
        bug,
        random: StdRng::seed_from_u64(seed),
        clusters: vec![Cluster { is_live: true, shards: 1, ..Cluster::default() }],
        tasks: Vec::new(),
        deletions: Vec::new(),
        serial: 0,
        made: 0,
        spared: 0,
    };
    for step in 0..STEPS {
        world.step();
        if let Some(lost) = world.loss() {
            return Err(format!("seed {seed}, step {step}: {lost:?} is missing"));
        }
    }
    Ok(world)
}

#[test]
fn no_live_manifest_names_a_missing_object_and_deleting_the_branches_frees_all() {
    let (mut made, mut spared) = (0, 0);
    for seed in 0..SEEDS {
        let mut world = run(seed, Bug::None).unwrap();
        (made, spared) = (made + world.made, spared + world.spared);
        for cluster in (1..world.clusters.len()).rev() {
            let task = |step| Task { cluster, step, ..Task::default() };
            (0..).find(|step| world.delete(&task(*step)).is_none());
        }
        let root = &world.clusters[0];
        assert_eq!((root.register.loans(), root.lists.len()), (&[][..], 0), "seed {seed}");
        assert!(world.clusters[1..].iter().all(|it| it.objects.is_empty()), "seed {seed}");
    }
    assert!(made > 5 * SEEDS as usize && spared > 50 * SEEDS as usize, "{made}, {spared}");
}

#[test]
fn planted_bugs_are_caught() {
    for bug in [
        Bug::SweepIgnoresLoans,
        Bug::SweepReadsLoansFirst,
        Bug::LoansAreFoundByListing,
        Bug::UnreadableListIsEmpty,
        Bug::NoSecondLook,
        Bug::ParentsLoanIsNotChecked,
        Bug::LoanIsReturnedFirst,
        Bug::LenderIsDeleted,
        Bug::SweepTakesLaterGenerations,
    ] {
        let caught = (0..50 * SEEDS).find_map(|seed| run(seed, bug).err());
        println!("{bug:?}: {}", caught.unwrap_or_else(|| panic!("{bug:?} is not caught")));
    }
}

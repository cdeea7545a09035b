//! Keeps positions readable for as long as this process needs them.
//!
//! A process tells every pageserver, again and again, the oldest thing that it needs. So the hold
//! outlives a change of uploader, and ends by itself when the process dies or freezes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use base::Lsn;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use node::ClusterConfig;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::Connection;
use crate::protocol::{Answer, Claims, Question};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// A node that has not moved on for this long is stuck, and must not fill the bucket.
const PASSING_MAX: Duration = Duration::from_secs(3600);

pub struct Holder {
    shared: Arc<Shared>,
    _renewals: JoinSet<()>,
}

/// It ends when its last clone is dropped.
#[derive(Clone)]
pub struct Hold(Arc<Claim>);

/// A position that a hold keeps readable. Whatever is started at a position asks for this.
#[derive(Clone, Copy)]
pub struct Held<'a> {
    position: Lsn,
    _hold: &'a Hold,
}

struct Claim {
    position: Lsn,
    kind: Kind,
}

#[derive(Clone, Copy)]
enum Kind {
    Lasting,
    Passing { until: Instant },
    Following { until: Instant },
}

struct Shared {
    id: u64,
    cluster: ClusterConfig,
    /// With none, all that are in service.
    shard: Option<u32>,
    /// By name, address and shard.
    pageservers: Mutex<BTreeMap<(String, String, u32), Arc<Pageserver>>>,
    claims: Mutex<Vec<Weak<Claim>>>,
    /// Holds that end at a time, and not when they are dropped.
    graces: Mutex<BTreeMap<Lsn, Instant>>,
}

struct Pageserver {
    shard: u32,
    connection: Connection,
    oldest: Mutex<Lsn>,
}

impl Holder {
    pub fn start(cluster: &ClusterConfig) -> Holder {
        Holder::on(cluster, None)
    }

    pub fn on_shard(cluster: &ClusterConfig, shard: u32) -> Holder {
        Holder::on(cluster, Some(shard))
    }

    fn on(cluster: &ClusterConfig, shard: Option<u32>) -> Holder {
        let (id, cluster) = (rand::random(), cluster.clone());
        let (pageservers, claims, graces) = Default::default();
        let shared = Arc::new(Shared { id, cluster, shard, pageservers, claims, graces });
        let this = shared.clone();
        let renewals = async move {
            let renew_all =
                || join_all(this.pageservers().into_iter().map(|it| this.keep_renewing(it)));
            this.cluster.with_nodes(renew_all).await;
        };
        Holder { _renewals: JoinSet::from_iter([renewals]), shared }
    }

    /// For a query. Unless an older hold covers it, it is certain only after [`Holder::confirm`].
    pub fn lasting(&self, position: Lsn) -> Hold {
        self.add(Claim { position, kind: Kind::Lasting })
    }

    /// For work that ends by itself.
    pub fn passing(&self, position: Lsn) -> Hold {
        self.add(Claim { position, kind: Kind::Passing { until: Instant::now() + PASSING_MAX } })
    }

    /// For where a node stands on its way along the log. If that has expired, it holds all that is
    /// left, or whatever the node moved to next could expire before it got there.
    pub fn following(&self, position: Lsn) -> Hold {
        self.add(Claim { position, kind: Kind::Following { until: Instant::now() + PASSING_MAX } })
    }

    /// For a reader that does not say when it has finished.
    pub fn grace(&self, position: Lsn, length: Duration) {
        self.shared.graces.lock().insert(position, Instant::now() + length);
    }

    fn add(&self, claim: Claim) -> Hold {
        let claim = Arc::new(claim);
        self.shared.claims.lock().push(Arc::downgrade(&claim));
        Hold(claim)
    }

    /// Tells the pageservers of the holds now, and gives the oldest position that is still retained.
    /// Holds on anything older have lapsed, or came too late.
    pub async fn confirm(&self) -> Lsn {
        self.shared.cluster.with_shard_count(|shards| self.shared.confirm(shards)).await
    }

    /// Ends all holds now, so that nobody waits for the lease.
    pub async fn release(self) {
        self.shared.claims.lock().clear();
        self.confirm().await;
    }
}

impl Hold {
    pub fn position(&self) -> Lsn {
        self.0.position
    }

    /// A hold keeps its own position, and all later ones.
    pub fn covering(&self, position: Lsn) -> Held<'_> {
        debug_assert!(self.position() <= position, "{position} is not held");
        Held { position, _hold: self }
    }
}

impl Held<'_> {
    pub fn position(self) -> Lsn {
        self.position
    }
}

impl Shared {
    fn pageservers(&self) -> Vec<Arc<Pageserver>> {
        let (cluster, mut known) = (&self.cluster, self.pageservers.lock());
        let told = match self.shard {
            Some(shard) => cluster.nodes().replicas(shard),
            None => cluster.nodes().in_service().with_role(node::Role::Pageserver),
        };
        for member in &told {
            known
                .entry((member.name.clone(), member.address.clone(), member.shard))
                .or_insert_with(|| {
                    let connection = Connection::new(member, cluster);
                    Arc::new(Pageserver {
                        shard: member.shard,
                        connection,
                        oldest: Mutex::default(),
                    })
                });
        }
        known.values().cloned().collect()
    }

    async fn keep_renewing(&self, pageserver: Arc<Pageserver>) {
        // It may have had some under an earlier count of shards.
        let mut had_claims = *pageserver.oldest.lock() > Lsn::ZERO;
        loop {
            let has_claims = self.has_claims();
            if std::mem::replace(&mut had_claims, has_claims) || has_claims {
                self.renew(&pageserver).await;
            }
            sleep(RENEWAL_INTERVAL).await;
        }
    }

    async fn confirm(&self, shards: u32) -> Lsn {
        let pageservers = self.pageservers();
        let renewals =
            pageservers.iter().map(|it| async { self.renew(it).await.then_some(it.shard) });
        let (mut renewals, mut told) = (FuturesUnordered::from_iter(renewals), BTreeSet::new());
        let wanted = if self.shard.is_some() { 1 } else { shards as usize };
        while told.len() < wanted
            && let Some(uploader_of) = renewals.next().await
        {
            told.extend(uploader_of);
        }
        pageservers.iter().map(|pageserver| *pageserver.oldest.lock()).max().unwrap_or_default()
    }

    /// Also those that have ended since the last renewal.
    fn has_claims(&self) -> bool {
        !self.claims.lock().is_empty() || !self.graces.lock().is_empty()
    }

    /// Says whether an uploader has answered.
    async fn renew(&self, pageserver: &Pageserver) -> bool {
        let claims = self.claims_from(*pageserver.oldest.lock());
        match timeout(ANSWER_WITHIN, pageserver.connection.ask(Question::Hold(claims))).await {
            Ok(Ok(Answer::Held { oldest, is_uploader })) => {
                let mut known = pageserver.oldest.lock();
                *known = oldest.max(*known);
                is_uploader
            }
            _ => false,
        }
    }

    /// A hold that has lapsed is left out: it would keep the rest, and save nothing.
    fn claims_from(&self, oldest: Lsn) -> Claims {
        let (now, mut claims, mut graces) =
            (Instant::now(), self.claims.lock(), self.graces.lock());
        claims.retain(|claim| claim.strong_count() > 0);
        graces.retain(|_, end| *end > now);
        let held = claims.iter().filter_map(Weak::upgrade).map(|it| (it.position, it.kind));
        let graces = graces.iter().map(|(&position, &until)| (position, Kind::Passing { until }));

        let (mut lasting, mut passing) = (Lsn::MAX, Lsn::MAX);
        for (position, kind) in held.chain(graces) {
            match kind {
                Kind::Passing { until } | Kind::Following { until } if until <= now => {}
                Kind::Lasting | Kind::Passing { .. } if position < oldest => {}
                Kind::Lasting => lasting = lasting.min(position),
                Kind::Passing { .. } | Kind::Following { .. } => passing = passing.min(position),
            }
        }
        Claims { holder: self.id, lasting, passing }
    }
}

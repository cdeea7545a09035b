//! The cut that a branch begins with. It is its parent's under another owner, and names all the same files.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use base::{Lsn, Origin, Owner};
use node::bucket::put_and_check;
use object_store::ObjectStore;

use crate::cut::{Cut, ExportLag};
use crate::extent::Extent;
use crate::head::{self, Entry, Head};
use crate::reader::Lake;
use crate::sealed::seal_root;
use crate::{cut_object, garbage};

pub struct Seed {
    entry: Entry,
    cut: Arc<Cut>,
    /// The one that other engines read in its place.
    served: Option<Arc<Cut>>,
}

impl Lake {
    /// The newest cut that is `within` those positions. Without one, a branch writes every table anew.
    pub async fn seed(&self, within: RangeInclusive<Lsn>) -> Result<Option<Seed>> {
        let entry = self.find(|it| it.position <= *within.end()).await?;
        let Some(entry) = entry.filter(|it| within.contains(&it.position)) else { return Ok(None) };
        let cut = self.cut(&entry.extent).await?;
        let served = match &cut.export_lag {
            Some(lag) => Some(self.cut(&lag.served).await?),
            None => None,
        };
        // Written again, it would pass for one of this release's.
        let is_trusted = !cut.doubts_safety && served.iter().all(|it| !it.doubts_safety);
        Ok(is_trusted.then_some(Seed { entry, cut, served }))
    }

    /// Whether a sweep keeps its files, if the lake has just been opened and `oldest` was read before.
    pub async fn retains(&self, seed: &Seed, oldest: Lsn) -> Result<bool> {
        let listed = self.find(|it| it.stamp <= seed.entry.stamp).await?;
        Ok(oldest <= seed.entry.position && listed.as_ref() == Some(&seed.entry))
    }
}

impl Seed {
    /// From here on the pages are needed, to bring its tables up to date.
    pub fn earliest_position(&self) -> Lsn {
        let slow = self.cut.cursor.behind().values().filter(|lag| lag.failure.is_none());
        slow.filter_map(|lag| lag.position).fold(self.cut.position, Lsn::min)
    }

    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.served.iter().chain([&self.cut]).flat_map(|cut| garbage::keys(cut))
    }

    /// Makes it the only cut of a new bucket.
    pub async fn plant(&self, store: &dyn ObjectStore, owner: Owner) -> Result<()> {
        let write = async |cut: &Cut, export_lag, kind: &str| {
            let origin = cut.origin.owned_by(owner);
            let own = Cut { origin, export_lag, unfinished: None, ..cut.clone() };
            let object = cut_object::write(own, cut, &BTreeSet::new());
            let (stamp, attempt) = (cut.stamp.0, rand::random::<u64>());
            let key = format!("lake/cuts/{stamp:016x}-{attempt:016x}-0.{kind}");
            let extent = Extent::whole(&*key, &object);
            put_and_check(store, &key.into(), object.into()).await.map(|()| extent)
        };
        let mut export_lag = None;
        if let Some((served, lag)) = self.served.as_ref().zip(self.cut.export_lag.clone()) {
            let served = write(served, None, "export").await?;
            export_lag = Some(ExportLag { served, next: None, ..lag });
        }
        let extent = write(&self.cut, export_lag, "cut").await?;
        let (origin, entry) =
            (Origin::default().owned_by(owner), Entry { extent, ..self.entry.clone() });
        let head = Head { origin, recent: vec![entry], ..Head::default() };
        put_and_check(store, &head::KEY.into(), seal_root(&head).into()).await
    }
}

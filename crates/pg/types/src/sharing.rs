//! Keeps one copy of each user's type, however many columns, routines and catalogs have it.
//!
//! In memory, equal ones are one `Arc`. Written out, a collection of objects has each in full once, and
//! after that a stub with the oid 0.

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::named::Kind;
use crate::{EnumType, NamedType};

type Anything = dyn Any + Send + Sync;

struct Live {
    by_hash: BTreeMap<u64, Weak<Anything>>,
    /// How many were left when the dead were last removed.
    swept: usize,
}

static LIVE: Mutex<Live> = Mutex::new(Live { by_hash: BTreeMap::new(), swept: 0 });
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

thread_local! {
    /// By oid, the last that the collection at hand has had in full.
    static SEEN: RefCell<Option<BTreeMap<u32, Arc<Anything>>>> = const { RefCell::new(None) };
}

/// An equal one that is in use, or else this.
pub fn share<T: Any + Send + Sync + Eq + Hash>(value: T) -> Arc<T> {
    let (hash, new) = (HASHER.hash_one(&value), Arc::new(value));
    // Work is not stopped in here, so the map is never left half changed.
    quota::foreign(0, || {
        let mut live = LIVE.lock().unwrap_or_else(PoisonError::into_inner);
        let known = live.by_hash.get(&hash).and_then(|it| it.upgrade()?.downcast::<T>().ok());
        if let Some(known) = known.filter(|known| *known == new) {
            return known;
        }
        if live.by_hash.len() > 2 * live.swept {
            live.by_hash.retain(|_, it| it.strong_count() > 0);
            live.swept = live.by_hash.len();
        }
        live.by_hash.insert(hash, Arc::<T>::downgrade(&new));
        new
    })
}

/// For writing or reading one collection.
pub(crate) fn once_each<T>(work: impl FnOnce() -> T) -> T {
    struct Outer(Option<BTreeMap<u32, Arc<Anything>>>);
    impl Drop for Outer {
        fn drop(&mut self) {
            SEEN.set(self.0.take());
        }
    }
    let _outer = Outer(SEEN.replace(Some(BTreeMap::new())));
    work()
}

pub(crate) trait UserType: Any + Send + Sync + Eq + Hash {
    /// Its own and that of its arrays. A stub has 0 and the oid that it stands for.
    fn oids(&self) -> (u32, u32);

    fn stub(oid: u32) -> Self;
}

impl UserType for EnumType {
    fn oids(&self) -> (u32, u32) {
        (self.oid, self.array_oid)
    }

    fn stub(oid: u32) -> EnumType {
        EnumType { oid: 0, array_oid: oid, name: String::new(), labels: Vec::new() }
    }
}

impl UserType for NamedType {
    fn oids(&self) -> (u32, u32) {
        (self.oid, self.array_oid)
    }

    fn stub(oid: u32) -> NamedType {
        NamedType { oid: 0, array_oid: oid, name: String::new(), kind: Kind::Inet }
    }
}

fn seen<T: UserType>(oid: u32) -> Option<Arc<T>> {
    SEEN.with_borrow(|seen| seen.as_ref()?.get(&oid)?.clone().downcast().ok())
}

fn note<T: UserType>(ty: &Arc<T>) {
    SEEN.with_borrow_mut(|seen| seen.as_mut().map(|seen| seen.insert(ty.oids().0, ty.clone())));
}

pub(crate) fn serialize<T: UserType + Serialize, S: Serializer>(
    ty: &Arc<T>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let (oid, _) = ty.oids();
    match seen(oid).as_ref() == Some(ty) {
        true => T::stub(oid).serialize(serializer),
        false => T::serialize(ty, serializer).inspect(|_| note(ty)),
    }
}

pub(crate) fn deserialize<'de, T: UserType + Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Arc<T>, D::Error> {
    let ty = T::deserialize(deserializer)?;
    match ty.oids() {
        (0, oid) => seen(oid).ok_or_else(|| D::Error::custom("a type is used before it is given")),
        _ => Ok(share(ty)).inspect(note),
    }
}

/// For a part of a type that has no oid.
pub(crate) fn deserialize_part<'de, T, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Arc<T>, D::Error>
where
    T: Any + Send + Sync + Eq + Hash + Deserialize<'de>,
{
    T::deserialize(deserializer).map(share)
}

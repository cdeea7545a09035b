//! A database's objects of one kind, by oid and by name.
//!
//! A copy shares all with its original. So a change, and finding what two copies differ in, cost what
//! has changed. That is done with a trie of our own because `imbl`'s `diff` and `==` pass over the
//! first entry behind a shared node.

use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::sharing::once_each;

type Oid = u32;

const DIGIT_BITS: u32 = 4;
const FANOUT: usize = 1 << DIGIT_BITS;

pub trait Object: Eq {
    fn oid(&self) -> Oid;

    /// Its schema, or "" if it is looked up without one, and its name. Several may share them.
    fn name(&self) -> (&str, &str);

    /// Another number that it is found by.
    fn alias(&self) -> Option<u32> {
        None
    }
}

pub struct Objects<T> {
    root: Slot<T>,
    /// Aliases, and hashes of names.
    index: imbl::OrdSet<(u64, Oid)>,
}

/// What makes one [`Objects`] of another. `None` removes.
pub struct Delta<T>(pub Vec<(Oid, Option<Arc<T>>)>);

/// Every leaf is as deep as an oid has digits, and no branch is empty.
enum Slot<T> {
    Empty,
    Leaf(Arc<T>),
    Branch(Arc<[Slot<T>; FANOUT]>),
}

impl<T: Object> Objects<T> {
    pub fn get(&self, oid: &Oid) -> Option<&Arc<T>> {
        let (mut slot, mut digits) = (&self.root, digits(*oid));
        loop {
            match slot {
                Slot::Empty => return None,
                Slot::Leaf(object) => return Some(object),
                Slot::Branch(slots) => slot = &slots[digits.next()?],
            }
        }
    }

    /// In the order of their oids.
    pub fn values(&self) -> impl Iterator<Item = &Arc<T>> + Clone {
        let mut pending = vec![&self.root];
        std::iter::from_fn(move || {
            loop {
                match pending.pop()? {
                    Slot::Empty => {}
                    Slot::Leaf(object) => return Some(object),
                    Slot::Branch(slots) => pending.extend(slots.iter().rev()),
                }
            }
        })
    }

    pub fn named<'a>(&'a self, schema: &str, name: &str) -> impl Iterator<Item = &'a Arc<T>> {
        self.indexed(name_key((schema, name))).filter(move |it| it.name() == (schema, name))
    }

    pub fn with_alias(&self, alias: u32) -> Option<&Arc<T>> {
        self.indexed(alias.into()).next()
    }

    fn indexed(&self, key: u64) -> impl Iterator<Item = &Arc<T>> {
        self.index.range((key, 0)..=(key, Oid::MAX)).filter_map(|(_, oid)| self.get(oid))
    }

    pub fn insert(&mut self, object: impl Into<Arc<T>>) {
        let object = object.into();
        self.set(object.oid(), Some(object));
    }

    /// An equal object that is already there stays, so that pointers tell what has changed.
    pub fn set(&mut self, oid: Oid, object: Option<Arc<T>>) {
        let old = self.get(&oid).cloned();
        if old == object {
            return;
        }
        old.iter().flat_map(keys).for_each(|key| _ = self.index.remove(&(key, oid)));
        object.iter().flat_map(keys).for_each(|key| _ = self.index.insert((key, oid)));
        self.root.set(&mut digits(oid), object.map_or(Slot::Empty, Slot::Leaf));
    }

    /// In the order of their oids.
    pub fn since(&self, older: &Objects<T>) -> Delta<T> {
        let mut delta = Delta(Vec::new());
        self.root.compare(&older.root, &mut delta);
        delta
    }

    pub fn apply(&mut self, delta: Delta<T>) {
        delta.0.into_iter().for_each(|(oid, object)| self.set(oid, object));
    }
}

fn digits(oid: Oid) -> impl Iterator<Item = usize> {
    (0..Oid::BITS / DIGIT_BITS).rev().map(move |at| (oid >> (at * DIGIT_BITS)) as usize % FANOUT)
}

fn keys<T: Object>(object: &Arc<T>) -> impl Iterator<Item = u64> {
    object.alias().map(u64::from).into_iter().chain([name_key(object.name())])
}

/// Above every alias.
fn name_key(name: (&str, &str)) -> u64 {
    let mut hasher = DefaultHasher::new();
    name.hash(&mut hasher);
    hasher.finish() | 1 << 63
}

impl<T: Object> Slot<T> {
    fn set(&mut self, digits: &mut impl Iterator<Item = usize>, leaf: Slot<T>) {
        let Some(digit) = digits.next() else { return *self = leaf };
        let mut slots = match std::mem::replace(self, Slot::Empty) {
            Slot::Branch(slots) => slots,
            _ => Arc::new([const { Slot::Empty }; FANOUT]),
        };
        Arc::make_mut(&mut slots)[digit].set(digits, leaf);
        if slots.iter().any(|slot| !matches!(slot, Slot::Empty)) {
            *self = Slot::Branch(slots);
        }
    }

    fn compare(&self, older: &Slot<T>, delta: &mut Delta<T>) {
        match (self, older) {
            (Slot::Empty, Slot::Empty) => {}
            (Slot::Leaf(new), Slot::Leaf(old)) if new == old => {}
            (Slot::Leaf(new), _) => delta.0.push((new.oid(), Some(new.clone()))),
            (_, Slot::Leaf(old)) => delta.0.push((old.oid(), None)),
            (Slot::Branch(new), Slot::Branch(old)) if Arc::ptr_eq(new, old) => {}
            _ => (0..FANOUT).for_each(|at| self.child(at).compare(older.child(at), delta)),
        }
    }

    fn child(&self, digit: usize) -> &Slot<T> {
        if let Slot::Branch(slots) = self { &slots[digit] } else { self }
    }
}

impl<T> Clone for Slot<T> {
    fn clone(&self) -> Slot<T> {
        match self {
            Slot::Empty => Slot::Empty,
            Slot::Leaf(object) => Slot::Leaf(object.clone()),
            Slot::Branch(slots) => Slot::Branch(slots.clone()),
        }
    }
}

impl<T> Clone for Objects<T> {
    fn clone(&self) -> Objects<T> {
        Objects { root: self.root.clone(), index: self.index.clone() }
    }
}

impl<T> Default for Objects<T> {
    fn default() -> Objects<T> {
        Objects { root: Slot::Empty, index: imbl::OrdSet::new() }
    }
}

impl<T: Object> PartialEq for Objects<T> {
    fn eq(&self, other: &Objects<T>) -> bool {
        self.since(other).0.is_empty()
    }
}

impl<T: Object> Eq for Objects<T> {}

impl<T: Object + fmt::Debug> fmt::Debug for Objects<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.values()).finish()
    }
}

impl<T: Object + Serialize> Serialize for Objects<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        once_each(|| serializer.collect_seq(Vec::from_iter(self.values().map(|object| &**object))))
    }
}

impl<'de, T: Object + Deserialize<'de>> Deserialize<'de> for Objects<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Objects<T>, D::Error> {
        let mut objects = Objects::default();
        let all = once_each(|| Vec::<T>::deserialize(deserializer))?;
        all.into_iter().for_each(|it| objects.insert(it));
        Ok(objects)
    }
}

impl<T: Serialize> Serialize for Delta<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        once_each(|| self.0.serialize(serializer))
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Delta<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Delta<T>, D::Error> {
        once_each(|| Vec::deserialize(deserializer)).map(Delta)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    #[derive(Debug, PartialEq, Eq)]
    struct Thing(Oid, String);

    impl Object for Thing {
        fn oid(&self) -> Oid {
            self.0
        }

        fn name(&self) -> (&str, &str) {
            ("", &self.1)
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn it_agrees_with_a_plain_map(
            changes in prop::collection::vec(
                (prop_oneof![0..2000u32, any::<u32>()], prop::option::weighted(0.6, "[a-h]{2}")),
                0..4000,
            ),
        ) {
            let (mut objects, mut follower) = (Objects::default(), Objects::default());
            let mut model = BTreeMap::new();
            for step in changes.chunks(200) {
                let older = objects.clone();
                for (oid, name) in step {
                    objects.set(*oid, name.clone().map(|name| Thing(*oid, name).into()));
                    model.insert(*oid, name.as_deref());
                }
                let delta = objects.since(&older);
                prop_assert!(delta.0.len() <= step.len());
                follower.apply(delta);

                let expected = model.iter().filter_map(|(oid, name)| Some((*oid, (*name)?)));
                prop_assert!(follower.values().map(|it| (it.0, &*it.1)).eq(expected.clone()));
                for name in step.iter().filter_map(|(_, name)| name.as_ref()) {
                    let oids = expected.clone().filter(|it| it.1 == name).map(|it| it.0);
                    prop_assert!(follower.named("", name).map(|it| it.0).eq(oids));
                }
            }
        }
    }
}

//! The layers that are kept open, or in outline, in the order of their last use.

use std::collections::HashMap;
use std::sync::Arc;

use lru_slab::LruSlab;

use crate::layer::LayerId;

/// An open layer costs a descriptor, and memory for its index.
pub const OPEN_LAYERS_MAX: u32 = 4096;

/// Layers that reads still hold go to the back of the queue. So many at a time, since all may be held.
const PASSED_OVER_MAX: u32 = 64;

pub struct OpenLayers<Reader> {
    slots: HashMap<LayerId, u32>,
    by_use: LruSlab<Open<Reader>>,
    bytes: u64,
    bytes_max: u64,
    count_max: u32,
}

struct Open<Reader> {
    id: LayerId,
    reader: Arc<Reader>,
    bytes: u64,
}

impl<Reader> Open<Reader> {
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.reader) > 1
    }
}

impl<Reader> OpenLayers<Reader> {
    pub fn new(bytes_max: u64, count_max: u32) -> Self {
        OpenLayers { slots: HashMap::new(), by_use: LruSlab::new(), bytes: 0, bytes_max, count_max }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Counts as a use.
    pub fn get(&mut self, id: LayerId) -> Option<Arc<Reader>> {
        Some(self.by_use.get_mut(*self.slots.get(&id)?).reader.clone())
    }

    pub fn has(&self, id: LayerId) -> bool {
        self.slots.contains_key(&id)
    }

    pub fn is_in_use(&self, id: LayerId) -> bool {
        self.slots.get(&id).is_some_and(|slot| self.by_use.peek(*slot).is_in_use())
    }

    /// Closes the idle ones that then do not fit.
    pub fn insert(&mut self, id: LayerId, reader: Arc<Reader>, bytes: u64) {
        self.close(id);
        self.slots.insert(id, self.by_use.insert(Open { id, reader, bytes }));
        self.bytes += bytes;

        let mut passes_left = PASSED_OVER_MAX.min(self.by_use.len());
        while (self.by_use.len() > self.count_max || self.bytes > self.bytes_max)
            && passes_left > 0
            && let Some(slot) = self.by_use.lru()
        {
            let oldest = self.by_use.get_mut(slot);
            match (oldest.is_in_use(), oldest.id) {
                (true, _) => passes_left -= 1,
                (false, id) => self.close(id),
            }
        }
    }

    pub fn close(&mut self, id: LayerId) {
        if let Some(slot) = self.slots.remove(&id) {
            self.bytes -= self.by_use.remove(slot).bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_recently_used_is_closed_unless_a_read_holds_it() {
        let (mut open, ids) =
            (OpenLayers::new(30, OPEN_LAYERS_MAX), [(); 5].map(|()| LayerId::generate()));
        let held = Arc::new(());
        open.insert(ids[0], held.clone(), 10);
        ids[1..3].iter().for_each(|id| open.insert(*id, Arc::default(), 10));
        open.get(ids[1]).unwrap();
        open.insert(ids[3], Arc::default(), 10);
        assert_eq!(ids.map(|id| open.slots.contains_key(&id)), [true, true, false, true, false]);
        assert!(open.is_in_use(ids[0]) && !open.is_in_use(ids[1]));

        drop(held);
        open.insert(ids[4], Arc::default(), 25);
        assert_eq!((open.slots.len(), open.bytes()), (1, 25));
    }

    #[test]
    fn an_opening_looks_at_few_layers_however_many_are_held() {
        let (mut open, held) = (OpenLayers::new(u64::MAX, OPEN_LAYERS_MAX), Arc::new(()));
        let ids = Vec::from_iter((0..=OPEN_LAYERS_MAX).map(|_| LayerId::generate()));
        ids.iter().for_each(|id| open.insert(*id, held.clone(), 1));
        let oldest = open.by_use.peek(open.by_use.lru().unwrap()).id;
        assert_eq!(oldest, ids[PASSED_OVER_MAX as usize]);
        assert_eq!(open.by_use.len(), OPEN_LAYERS_MAX + 1);
    }
}

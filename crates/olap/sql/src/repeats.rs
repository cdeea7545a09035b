//! Finds the rows of a batch whose values have the same bits, so that what is slow is done once for them all.
//!
//! Values with other bits may be equal too. A view holds a short text itself, and else where it is, and those of
//! one dictionary share their places.

use datafusion::arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use datafusion::arrow::buffer::{BooleanBuffer, ScalarBuffer};
use datafusion::arrow::datatypes::{ArrowNativeType, DataType};

/// With fewer rows, a search for repeats costs more than it saves.
pub const ROWS_MIN: usize = 256;
/// After a batch with few repeats, so many are not searched for any.
pub const BATCHES_SKIPPED: u32 = 31;
const SLOT_BITS: u32 = 13;
const KINDS_MAX: usize = 1 << (SLOT_BITS - 1);

pub struct Repeats {
    /// The first row of each kind, in order.
    pub firsts: UInt32Array,
    /// For each row, the place of its kind among those.
    pub kinds: Vec<u16>,
}

impl Repeats {
    /// `None` if there are more kinds, or a column is of a type whose bits are not looked at.
    pub fn of(columns: &[ArrayRef], kinds_max: usize) -> Option<Repeats> {
        let mut search = Search {
            kinds: vec![0; columns.first()?.len()],
            firsts: vec![0],
            kinds_max: kinds_max.min(KINDS_MAX),
        };
        for column in columns {
            let flags = |all: &BooleanBuffer| Vec::from_iter(all.iter().map(u8::from));
            match (column.data_type(), column.data_type().primitive_width()) {
                (DataType::Boolean, _) => search.refine(&flags(column.as_boolean().values())),
                (DataType::Utf8View | DataType::BinaryView, _) | (_, Some(16)) => {
                    search.refine(&words::<u128>(column))
                }
                (_, Some(8)) => search.refine(&words::<u64>(column)),
                (_, Some(4)) => search.refine(&words::<u32>(column)),
                (_, Some(2)) => search.refine(&words::<u16>(column)),
                _ => None,
            }?;
            if let Some(nulls) = column.nulls().filter(|it| it.null_count() > 0) {
                search.refine(&flags(nulls.inner()))?;
            }
        }
        Some(Repeats { firsts: search.firsts.into(), kinds: search.kinds })
    }
}

fn words<T: ArrowNativeType>(array: &ArrayRef) -> ScalarBuffer<T> {
    let data = array.to_data();
    ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
}

struct Search {
    kinds: Vec<u16>,
    firsts: Vec<u32>,
    kinds_max: usize,
}

impl Search {
    /// Parts the rows of each kind that differ in these.
    fn refine<T: Copy + Eq + Into<u128>>(&mut self, values: &[T]) -> Option<()> {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        const FREE: u16 = u16::MAX;
        if values.iter().all(|it| *it == values[0]) {
            return Some(());
        }
        let (mut slots, mut known) = ([FREE; 1 << SLOT_BITS], Vec::<(T, u16)>::new());
        self.firsts.clear();
        for (row, (kind, value)) in self.kinds.iter_mut().zip(values).enumerate() {
            let bits: u128 = (*value).into();
            let folded =
                bits as u64 ^ ((bits >> 64) as u64).rotate_left(21) ^ u64::from(*kind) << 45;
            let mut slot = (folded.wrapping_mul(GOLDEN_RATIO) >> (u64::BITS - SLOT_BITS)) as usize;
            *kind = loop {
                match known.get(usize::from(slots[slot])) {
                    Some(own) if (own.0 == *value) & (own.1 == *kind) => break slots[slot],
                    Some(_) => slot = (slot + 1) % slots.len(),
                    None if known.len() >= self.kinds_max => return None,
                    None => {
                        slots[slot] = known.len() as u16;
                        known.push((*value, *kind));
                        self.firsts.push(row as u32);
                    }
                }
            };
        }
        Some(())
    }
}

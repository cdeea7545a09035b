//! Finds the row of a data file that came from a heap address.
//!
//! A file's rows are in heap order, so its addresses are kept as runs of consecutive slots, each
//! with the number of its first row. A full page is one run.

use std::ops::Range;

use pageclient::STRIPE_BLOCKS;
use pgformat::heap::HeapAddress;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Gaps", into = "Gaps")]
pub struct AddressMap {
    runs: Vec<Run>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Run {
    first: u64,
    first_row: u32,
    rows: u32,
}

impl Run {
    fn end(&self) -> u64 {
        self.first.saturating_add(self.rows.into())
    }

    /// No page has so many slots that a run could leave it.
    fn stripe(&self) -> u32 {
        HeapAddress::from_bits(self.first).block / STRIPE_BLOCKS
    }

    fn end_row(&self) -> u32 {
        self.first_row.saturating_add(self.rows)
    }
}

impl AddressMap {
    /// Adds the next row. Its address must be greater than every earlier one.
    pub fn push(&mut self, address: HeapAddress) {
        let (first, first_row) = (address.to_bits(), self.rows());
        match self.runs.last_mut() {
            Some(run) if run.end() == first => run.rows += 1,
            _ => self.runs.push(Run { first, first_row, rows: 1 }),
        }
    }

    pub fn rows(&self) -> u32 {
        self.runs.last().map_or(0, Run::end_row)
    }

    pub fn first(&self) -> Option<HeapAddress> {
        self.runs.first().map(|run| HeapAddress::from_bits(run.first))
    }

    pub fn last(&self) -> Option<HeapAddress> {
        self.runs.last().map(|run| HeapAddress::from_bits(run.end() - 1))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.runs[..])
    }

    /// The rows that came from one stripe.
    pub fn rows_of(&self, stripe: u32) -> Range<u32> {
        let first_row = |runs_before: usize| {
            self.runs.get(runs_before).map_or(self.rows(), |run| run.first_row)
        };
        first_row(self.runs.partition_point(|run| run.stripe() < stripe))
            ..first_row(self.runs.partition_point(|run| run.stripe() <= stripe))
    }

    /// Each of these rows, with its address.
    pub fn of_rows(&self, rows: Range<u32>) -> impl Iterator<Item = (u32, HeapAddress)> {
        let runs = &self.runs[self.runs.partition_point(|run| run.end_row() <= rows.start)..];
        let all = runs.iter().flat_map(|run| (run.first_row..).zip(run.first..run.end()));
        all.skip_while(move |(row, _)| *row < rows.start)
            .take_while(move |(row, _)| *row < rows.end)
            .map(|(row, address)| (row, HeapAddress::from_bits(address)))
    }

    /// Each stripe that some rows came from, with those rows.
    pub fn stripes(&self) -> impl Iterator<Item = (u32, Range<u32>)> {
        let stripes = self.runs.chunk_by(|a, b| a.stripe() == b.stripe());
        stripes.map(|runs| (runs[0].stripe(), runs[0].first_row..runs[runs.len() - 1].end_row()))
    }

    /// Cuts these rows wherever a span of so many blocks ends. Gives each span's number, and how many of them it has.
    pub fn spans(&self, rows: Range<usize>, blocks: u32) -> impl Iterator<Item = (u32, usize)> {
        let (mut start, end) = (rows.start as u32, rows.end as u32);
        let mut runs = &self.runs[self.runs.partition_point(|run| run.end_row() <= start)..];
        let span_of = move |run: &Run| HeapAddress::from_bits(run.first).block / blocks;
        std::iter::from_fn(move || {
            let span = span_of(runs.first().filter(|_| start < end)?);
            runs = skip_while(runs, |run| span_of(run) == span);
            let next = runs.first().map_or(end, |run| run.first_row.min(end));
            Some((span, (next - std::mem::replace(&mut start, next)) as usize))
        })
    }

    /// Calls `found` for each of `rows` that came from one of the ascending `addresses`. The time
    /// follows the smaller of the two.
    pub fn find(&self, rows: Range<u32>, addresses: &[HeapAddress], mut found: impl FnMut(u32)) {
        self.find_with_places(rows, addresses, |row, _| found(row));
    }

    /// The same, and `found` is also given the address's place among `all`.
    pub fn find_with_places(
        &self,
        rows: Range<u32>,
        all: &[HeapAddress],
        mut found: impl FnMut(u32, usize),
    ) {
        let mut addresses = all;
        let runs = &self.runs[self.runs.partition_point(|run| run.end_row() <= rows.start)..];
        let mut runs = &runs[..runs.partition_point(|run| run.first_row < rows.end)];
        while let (Some(run), Some(address)) = (runs.first(), addresses.first()) {
            let address = address.to_bits();
            if address < run.first {
                addresses = skip_while(addresses, |address| address.to_bits() < run.first);
            } else if address >= run.end() {
                runs = skip_while(runs, |run| run.end() <= address);
            } else {
                let row = run.first_row + (address - run.first) as u32;
                if rows.contains(&row) {
                    found(row, all.len() - addresses.len());
                }
                addresses = &addresses[1..];
            }
        }
    }
}

/// A search in doubling steps, which is quick when there is little to skip.
fn skip_while<T>(items: &[T], is_skipped: impl Fn(&T) -> bool) -> &[T] {
    let mut reach = 1;
    while items.get(reach).is_some_and(&is_skipped) {
        reach *= 2;
    }
    let candidates = &items[reach / 2..reach.min(items.len())];
    &items[reach / 2 + candidates.partition_point(is_skipped)..]
}

/// The stored form: for each run, its distance from the one before, and its length. Those repeat
/// from page to page, and so compress well.
#[derive(Serialize, Deserialize)]
struct Gaps(Vec<(u64, u32)>);

impl From<AddressMap> for Gaps {
    fn from(map: AddressMap) -> Gaps {
        let mut end = 0;
        let gap = |run: &Run| (run.first - std::mem::replace(&mut end, run.end()), run.rows);
        Gaps(map.runs.iter().map(gap).collect())
    }
}

impl From<Gaps> for AddressMap {
    fn from(Gaps(gaps): Gaps) -> AddressMap {
        let mut last = Run { first: 0, first_row: 0, rows: 0 };
        let run = |(gap, rows)| {
            last = Run { first: last.end().saturating_add(gap), first_row: last.end_row(), rows };
            last
        };
        AddressMap { runs: gaps.into_iter().filter(|(_, rows)| *rows > 0).map(run).collect() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::sealed::{seal, unseal};

    fn addresses() -> impl Strategy<Value = Vec<HeapAddress>> {
        let block = prop_oneof![0..8u32, Just(u32::MAX - 1)];
        let address = (block, 1..30u16).prop_map(|(block, slot)| HeapAddress { block, slot });
        proptest::collection::btree_set(address, 0..200).prop_map(Vec::from_iter)
    }

    proptest! {
        #[test]
        fn finds_what_a_list_would(
            stored in addresses(), wanted in addresses(), start in 0..100u32, rows in 0..200u32,
        ) {
            let mut map = AddressMap::default();
            stored.iter().for_each(|address| map.push(*address));
            let map: AddressMap = unseal(&seal(&map)).unwrap();
            prop_assert_eq!((map.first(), map.last()), (stored.first().copied(), stored.last().copied()));

            let listed = (0..).zip(stored.iter().copied());
            let window = listed.clone().skip(start as usize).take(rows as usize);
            prop_assert!(map.of_rows(start..start + rows).eq(window));
            for stripe in [0, 1, u32::MAX / STRIPE_BLOCKS] {
                let own = listed.clone().filter(|(_, it)| it.block / STRIPE_BLOCKS == stripe);
                prop_assert!(map.of_rows(map.rows_of(stripe)).eq(own));
            }

            let mut found = Vec::new();
            map.find(start..start + rows, &wanted, |row| found.push(row));
            let is_wanted = |row: &u32| stored.get(*row as usize).is_some_and(|it| wanted.contains(it));
            prop_assert_eq!(found, Vec::from_iter((start..start + rows).filter(is_wanted)));
        }
    }
}

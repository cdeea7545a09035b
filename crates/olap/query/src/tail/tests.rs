//! A tail against a model of one table, through random steps and cuts.

use std::collections::BTreeMap;

use datafusion::arrow::array::{AsArray, StringViewArray};
use node::config::QueryConfig;
use proptest::prelude::*;
use rows::Column;
use types::PgType;

use super::*;
use crate::spill::Full;

/// By address, a text that no other version has.
type Model = BTreeMap<u64, String>;

fn space(tail_memory_bytes: u64, spill_bytes: u64) -> Space {
    let config = QueryConfig { tail_memory_bytes, spill_bytes, ..QueryConfig::default() };
    Space::new(std::env::temp_dir(), &config)
}

fn batch<'a>(rows: impl Iterator<Item = (&'a u64, &'a String)>) -> Batch {
    let (addresses, texts): (Vec<u64>, Vec<&str>) = rows.map(|(at, text)| (*at, &**text)).unzip();
    let columns = [Column::new(1, "text", PgType::Text)].into();
    Batch::new(columns, vec![Arc::new(StringViewArray::from(texts))], addresses.into()).unwrap()
}

/// Applies the difference between two states, as the feed would send it.
fn step(tail: &mut Tail, from: &Model, to: &Model, at: u64, space: &Space) -> Result<()> {
    let ended = from.iter().filter(|(address, text)| to.get(address) != Some(text));
    let ended = ended.map(|(address, _)| HeapAddress::from_bits(*address)).collect();
    let born = to.iter().filter(|(address, text)| from.get(address) != Some(text));
    tail.apply(Lsn(at), ended, batch(born), space)
}

/// What a scan of the cut and the tail gives.
fn read(cut: &Model, tail: &Tail) -> Model {
    let mut rows = if tail.is_reset() { Model::new() } else { cut.clone() };
    for list in tail.ended() {
        assert!(list.is_sorted());
        list.iter().for_each(|address| drop(rows.remove(&address.to_bits())));
    }
    for part in tail.parts() {
        let texts = part.array(0).unwrap();
        for row in part.live().set_indices() {
            let text = texts.as_string_view().value(row).to_owned();
            assert_eq!(rows.insert(part.addresses()[row], text), None, "a row is there twice");
        }
    }
    rows
}

#[derive(Clone, Debug)]
enum Event {
    /// Writes or deletes at these addresses. The node sees the result only if this ends a step.
    Change {
        rows: Vec<(u64, bool)>,
        ends_step: bool,
    },
    Rewrite,
    /// The cut's rows are in files of so many each.
    Condense(usize),
    /// A cut appears, so many states after the last one.
    Cut(usize),
}

fn event() -> impl Strategy<Value = Event> {
    let rows = prop::collection::vec((0..24u64, prop::bool::weighted(0.7)), 0..12);
    prop_oneof![
        20 => (rows, any::<bool>()).prop_map(|(rows, ends_step)| Event::Change { rows, ends_step }),
        1 => Just(Event::Rewrite),
        2 => (1..8usize).prop_map(Event::Condense),
        4 => (1..8usize).prop_map(Event::Cut),
    ]
}

proptest! {
    #[test]
    fn cut_and_tail_are_the_table_at_every_step(events in prop::collection::vec(event(), 0..120)) {
        let space = space(u64::MAX / 2, 0);
        // A position is an index into the states.
        let (mut states, mut rewrites) = (vec![Model::new()], Vec::new());
        let (mut tail, mut cut, mut steps, mut held) = (Tail::default(), 0, vec![0], Vec::new());
        let advance = |tail: &mut Tail, states: &[Model], rewrites: &[usize], from: usize, to: usize| {
            let mut start = states[from].clone();
            if rewrites.iter().any(|at| (from + 1..=to).contains(at)) {
                (*tail, start) = (Tail::reset(Lsn(to as u64)), Model::new());
            }
            step(tail, &start, &states[to], to as u64, &space).unwrap();
        };
        for event in events {
            let (next, last_step) = (states.len(), steps[steps.len() - 1]);
            let mut state = states[next - 1].clone();
            match event {
                Event::Change { rows, ends_step } => {
                    for (address, is_write) in rows {
                        state.remove(&address);
                        state.extend(is_write.then(|| (address, format!("the version of {next}"))));
                    }
                    states.push(state);
                    if ends_step {
                        advance(&mut tail, &states, &rewrites, last_step, next);
                        steps.push(next);
                    }
                }
                Event::Rewrite => {
                    states.push((0..).zip(state.into_values().map(|text| text + "!")).collect());
                    rewrites.push(next);
                }
                Event::Condense(rows) => {
                    // Any address may be kept besides, as it is for a file that cannot be read.
                    let mut needed = tail.masking();
                    needed.retain(|it| states[cut].contains_key(&it.to_bits()) || it.to_bits() < rows as u64);
                    if tail.condense(needed, Lsn(last_step as u64), &space) {
                        steps.retain(|at| *at <= cut || *at == last_step);
                    }
                }
                Event::Cut(distance) => {
                    cut = (cut + distance).min(last_step);
                    let (to, mut bridge) = (steps[steps.partition_point(|at| *at < cut)], Tail::default());
                    advance(&mut bridge, &states, &rewrites, cut, to);
                    tail = tail.rebased(bridge, Lsn(to as u64), &space).unwrap();
                }
            }
            held.push((cut, tail.clone(), steps[steps.len() - 1]));
        }
        // Read only now, so that a later step that changed an earlier tail would show.
        for (cut, tail, position) in held {
            prop_assert_eq!(&read(&states[cut], &tail), &states[position]);
        }
        drop(tail);
        prop_assert_eq!(space.memory.bytes() + space.addresses.bytes(), 0);
    }
}

#[test]
fn many_small_steps_and_hot_rows_leave_few_pieces() {
    let (space, mut tail) = (space(u64::MAX / 2, 0), Tail::default());
    let hot = |step: u64| step % 8;
    for at in 1..=20_000 {
        let born = Model::from([(hot(at), format!("hot {at}")), (100 + at, format!("new {at}"))]);
        let ended = vec![HeapAddress::from_bits(hot(at - 1))];
        tail.apply(Lsn(at), ended, batch(born.iter()), &space).unwrap();
        assert!(tail.parts.len() <= 20 && tail.ended.len() <= 3, "at step {at}");
    }
    assert_eq!(read(&Model::new(), &tail).len(), 20_001);
    assert!(tail.ended().iter().map(|list| list.len()).sum::<usize>() <= 16);
}

#[test]
fn a_large_tail_goes_to_disk_until_that_is_full_too() {
    let (space, mut tail, mut model) = (space(1 << 20, 8 << 20), Tail::default(), Model::new());
    let error = (1..100).find_map(|at| {
        let (mut next, mut attempt) = (model.clone(), tail.clone());
        next.retain(|address, _| address % 50 != at);
        next.extend((0..2000).map(|row| (at * 2000 + row, format!("{row:0>200}"))));
        let outcome = step(&mut attempt, &model, &next, at, &space);
        outcome.map(|()| (model, tail) = (next, attempt)).err()
    });
    assert!(error.unwrap().is::<Full>());
    let memory = space.memory.bytes() + space.addresses.bytes();
    let disk = space.disk.account.bytes();
    assert!(memory <= 1 << 20 && (2 << 20..=8 << 20).contains(&disk), "{memory} and {disk}");
    assert!(read(&Model::new(), &tail) == model);
}

#[test]
fn a_tail_that_cannot_be_spilled_stays_in_memory() {
    let config = QueryConfig { tail_memory_bytes: 0, ..QueryConfig::default() };
    let (space, mut tail) = (Space::new("/nonexistent".into(), &config), Tail::default());
    let model = Model::from_iter((0..2000).map(|row| (row, format!("{row:0>200}"))));
    step(&mut tail, &Model::new(), &model, 1, &space).unwrap();
    assert!(read(&Model::new(), &tail) == model);
}

#[test]
fn foreseen_rows_that_fit_are_not_refused_for_the_room_that_a_merge_would_take() {
    let rows = Model::from_iter((0..2000).map(|at| (at, format!("{at:1000}"))));
    let (space, mut tail) = (space(0, 3 << 20), Tail::default());
    for half in [0..1000, 1000..2000] {
        let (table, born) = (Default::default(), batch(rows.range(half)));
        tail.foresee(vec![], Some(Changes { table, ended: vec![], born }), &space).unwrap();
    }
    assert!(tail.parts().len() == 2 && read(&Model::new(), &tail) == rows);

    // Nor at their commit, while an older snapshot still has them.
    let mut committed = Tail::default();
    committed.append(tail.clone(), base::Lsn(1), &space).unwrap();
    assert!(read(&Model::new(), &committed) == rows);
}

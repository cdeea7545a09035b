//! Distinct counts, percentiles and the mode, without a state that holds a whole group.
//!
//! Such a state cannot spill. So the rows are first grouped by the value, or sorted by it and numbered,
//! and the aggregate sees only the few that decide its result.

use types::PgType;

use super::*;
use crate::functions::aggregate::{Aggregator, Input};
use crate::functions::folds::{self, AnyFold};
use crate::functions::statistics;

/// More rows are read by several threads, and have no order to keep.
pub const ORDERED_ROWS_MAX: f64 = 512.0 * 1024.0;

const READINGS_MAX: usize = 32;

pub fn rewrite(rel: &mut Rel) {
    rel.inputs.iter_mut().for_each(rewrite);
    if let Node::Aggregate { keys, aggregates } = &mut rel.node
        && aggregates.iter().any(needs_whole_group)
    {
        let (keys, aggregates) = (std::mem::take(keys), std::mem::take(aggregates));
        let can_regroup = |it: &Named| counts_distinct(it) || of_parts(&it.value).is_some();
        let (input, regroups) = (rel.inputs.remove(0), aggregates.iter().all(can_regroup));
        let readings = readings(&input, &keys, &aggregates);
        let is_one_count =
            regroups && aggregates.iter().filter(|it| counts_distinct(it)).count() == 1;
        *rel = if !is_one_count
            && (2..=READINGS_MAX).contains(&readings.len())
            && can_reread(&input, &keys)
        {
            by_rereading(input, keys, aggregates, readings)
        } else if regroups {
            by_grouping(input, keys, aggregates)
        } else {
            by_sorting(input, keys, aggregates)
        };
    }
}

fn counts_distinct(aggregate: &Named) -> bool {
    aggregate.value.op == Op::Aggregate(Aggregator::CountDistinct)
}

fn needs_whole_group(aggregate: &Named) -> bool {
    use Aggregator::{CountDistinct, Mode, Percentiles};
    matches!(aggregate.value.op, Op::Aggregate(CountDistinct | Mode(_) | Percentiles(_)))
}

/// What makes an aggregate's result from its results for the parts of a group.
fn of_parts(aggregate: &Scalar) -> Option<Aggregator> {
    let Op::Aggregate(own) = aggregate.op else { return None };
    own.of_parts().or((own == Aggregator::Fold(AnyFold::of::<folds::First>())).then_some(own))
}

/// Groups by the counted values as well, and then by the keys alone.
fn by_grouping(input: Rel, mut keys: Vec<Named>, mut aggregates: Vec<Named>) -> Rel {
    let (mut finer, mut counted, mut parts) = (vec![], vec![], vec![]);
    let mut outputs = Vec::from_iter(keys.iter().map(|key| Named::kept(&key.column)));
    keys.iter_mut().for_each(|key| key.value = computed(&mut finer, &key.value));
    for aggregate in &mut aggregates {
        let Some(aggregator) = of_parts(&aggregate.value) else {
            aggregate.value.args[0] = computed(&mut counted, &aggregate.value.args[0]);
            outputs.push(Named::kept(&aggregate.column));
            continue;
        };
        let Named { column, value: part } = aggregate.clone();
        *aggregate = Named::fresh(aggregator.of(vec![computed(&mut parts, &part)], part.ty));
        let (total, is_count) =
            (aggregate.column.scalar(), part.op == Op::Aggregate(Aggregator::Count));
        outputs.push(Named {
            column,
            value: if is_count { total.or_else(Scalar::int8(0)) } else { total },
        });
    }
    let is_one_value = counted.len() == 1;
    let input = input.aggregate([finer, counted].concat(), parts);
    if !is_one_value {
        return by_sorting(input, keys, aggregates).project(outputs);
    }
    for aggregate in aggregates.iter_mut().filter(|it| counts_distinct(it)) {
        aggregate.value.op = Op::Aggregate(Aggregator::Count);
    }
    input.aggregate(keys, aggregates).project(outputs)
}

/// Whether each copy of it gives the same rows, with the same keys, for less than a sort of them costs.
fn can_reread(input: &Rel, keys: &[Named]) -> bool {
    const OPERATORS_MAX: usize = 20;
    use Node::{Barrier, Filter, Join, Project, Scan, Union};
    input.size() <= OPERATORS_MAX
        && !input.any(&|node| {
            !matches!(node, Scan(_) | Filter(_) | Project(_) | Barrier | Union(_) | Join { .. })
        })
        && !input.any_scalar(&Scalar::is_volatile)
        && !keys.iter().any(|key| key.value.is_volatile())
}

/// The aggregates that would share a reading of the input. Each distinct count has one, and so do the percentiles of
/// each number. The last is of all the others, and has every group.
fn readings(input: &Rel, keys: &[Named], aggregates: &[Named]) -> Vec<Vec<Named>> {
    let (mut readings, mut others) = (Vec::<Vec<Named>>::new(), vec![]);
    for aggregate in aggregates.iter().cloned() {
        if counts_distinct(&aggregate) {
            readings.push(vec![aggregate]);
        } else if percentiles::is_of_numbers(&aggregate.value)
            && percentiles::is_worthwhile(input, keys)
        {
            match readings
                .iter_mut()
                .find(|it| percentiles::are_alike(&it[0].value, &aggregate.value))
            {
                Some(reading) => reading.push(aggregate),
                None => readings.push(vec![aggregate]),
            }
        } else {
            others.push(aggregate);
        }
    }
    if !others.is_empty() || !aggregates.iter().any(counts_distinct) {
        readings.push(others);
    }
    readings
}

/// A group has at most one row from each reading.
fn by_rereading(
    input: Rel,
    mut keys: Vec<Named>,
    aggregates: Vec<Named>,
    readings: Vec<Vec<Named>>,
) -> Rel {
    let branch = |own: Vec<Named>| {
        let or_null = |it: &Named| match own.iter().any(|own| own.column == it.column) {
            true => it.column.scalar(),
            false => Scalar::null(it.column.ty.clone()),
        };
        let outputs =
            keys.iter().map(|key| key.column.scalar()).chain(aggregates.iter().map(or_null));
        let outputs = outputs.map(Named::fresh).collect();
        let wanted = keys.iter().chain(&own).map(|it| it.column.id).collect();
        let is_banded = !own.is_empty()
            && own.iter().all(|it| percentiles::is_of_numbers(&it.value))
            && percentiles::is_worthwhile(&input, &keys);
        let groups = match is_banded {
            true => percentiles::by_bands(input.clone(), &keys, &own),
            false => input.clone().aggregate(keys.clone(), own),
        };
        let mut groups = prune::keep(groups, &wanted);
        rewrite(&mut groups);
        groups.project(outputs)
    };
    let branches = Vec::from_iter(readings.into_iter().map(branch));
    let columns = Vec::from_iter(branches[0].columns().into_iter().map(|it| Column::fresh(it.ty)));
    keys.iter_mut().zip(&columns).for_each(|(key, column)| key.value = column.scalar());
    let only = |(aggregate, column): (Named, &Column)| {
        let value = match column.ty {
            PgType::Int8 => Aggregator::Max.of(vec![column.scalar()], PgType::Int8),
            _ => Input::default().first(column.scalar()),
        };
        Named { value, ..aggregate }
    };
    let aggregates = aggregates.into_iter().zip(&columns[keys.len()..]).map(only).collect();
    Rel::union(columns, branches).aggregate(keys, aggregates)
}

/// Windows mark the rows that each aggregate needs.
fn by_sorting(input: Rel, mut keys: Vec<Named>, mut aggregates: Vec<Named>) -> Rel {
    let mut columns = vec![];
    let arguments = aggregates.iter_mut().flat_map(|it| &mut it.value.args);
    for value in keys.iter_mut().map(|it| &mut it.value).chain(arguments) {
        if value.value().is_none() {
            *value = computed(&mut columns, value);
        }
    }
    // A sum of floats beside them must still add its rows in the order that they came.
    let minds_order = |it: &Named| {
        !needs_whole_group(it) && matches!(it.value.op, Op::Aggregate(it) if it.depends_on_order())
    };
    let keeps_order =
        aggregates.iter().any(minds_order) && estimate_rows(&input) <= ORDERED_ROWS_MAX;
    let mut arrival = Vec::from_iter(keeps_order.then(|| Over::row_number(vec![], vec![])));
    let input = input.project(columns).windows(&mut arrival);

    let group = Vec::from_iter(keys.iter().map(|key| key.value.clone()));
    aggregates.iter_mut().for_each(|it| over_marked_rows(&mut it.value, &group));
    let input = input.windows(aggregates.iter_mut().map(|it| &mut it.value));
    input.sort(arrival.into_iter().map(SortKey::ascending).collect()).aggregate(keys, aggregates)
}

fn over_marked_rows(aggregate: &mut Scalar, group: &[Scalar]) {
    let Scalar { op: Op::Aggregate(aggregator), args, .. } = &*aggregate else { return };
    let order = |direction| vec![SortKey::new(args[1].clone(), direction)];
    let count = |direction, frame| {
        let over = Over { frame, ..Over::whole(group.to_vec(), order(direction)) };
        over.apply(WindowFunction::Aggregate(Aggregator::Count), args[..1].to_vec(), PgType::Int8)
    };
    *aggregate = match *aggregator {
        Aggregator::CountDistinct => {
            let number = Over::row_number([group, args].concat(), vec![]);
            let is_first = number.compare(Comparison::Equal, Scalar::int8(1));
            Input::default().narrowed(is_first).count(args[0].clone())
        }
        Aggregator::Percentiles(direction) => {
            let number = Over::row_number(group.to_vec(), order(direction));
            let count = count(direction, Frame::WHOLE);
            let filter = Some(statistics::is_at_fraction(args[2].clone(), number.clone(), count));
            let order = vec![SortKey::ascending(number)];
            Input { filter, order, arguments: vec![] }.collect(args[0].clone())
        }
        Aggregator::Mode(direction) => {
            let peers = Frame { counts_rows: false, edges: [Edge::Steps(0); 2], ..Frame::WHOLE };
            let over = Over::whole(group.to_vec(), order(direction));
            let [rank, number] = [WindowFunction::Rank, WindowFunction::RowNumber]
                .map(|function| over.apply(function, vec![], PgType::Int8));
            let most = Direction { descending: true, nulls_first: false };
            let longest = SortKey::new(count(direction, peers), most);
            let order = vec![longest, SortKey::ascending(number.clone())];
            let filter = Some(rank.compare(Comparison::Equal, number));
            Input { filter, order, arguments: vec![] }.first(args[0].clone())
        }
        _ => return,
    }
}

/// Like [`Named::intern`], without the collation that only the binder needs.
fn computed(list: &mut Vec<Named>, value: &Scalar) -> Scalar {
    Named::intern(list, value).columns()[0].scalar()
}

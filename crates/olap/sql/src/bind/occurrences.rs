//! Aggregates with `DISTINCT`, which take only the first occurrence of each value in a group.
//!
//! A window finds those, by a sort of all rows. So where it can be done, the rows are first grouped by the values too.

use super::rollup::combination;
use crate::functions::aggregate::Aggregator;
use crate::plan::{Comparison, Named, Op, Over, Rel, Scalar};

/// Each is compared with every part of the aggregates.
const VALUES_MAX: usize = 64;

pub fn aggregate(input: Rel, keys: Vec<Named>, aggregates: Vec<Named>) -> Rel {
    match TwoSteps::of(&input, &keys, &aggregates) {
        Some(TwoSteps { finer, parts, keys, aggregates, outputs }) => {
            by_windows(input.aggregate(finer, parts), keys, aggregates).project(outputs)
        }
        None => by_windows(input, keys, aggregates),
    }
}

fn by_windows(input: Rel, keys: Vec<Named>, mut aggregates: Vec<Named>) -> Rel {
    for aggregate in &mut aggregates {
        aggregate.value.replace(&mut |part| {
            (part.op == Op::FirstOccurrence).then(|| {
                let partition =
                    keys.iter().map(|key| &key.value).chain(&part.args).cloned().collect();
                Over::row_number(partition, vec![]).compare(Comparison::Equal, Scalar::int8(1))
            })
        });
    }
    input.windows(aggregates.iter_mut().map(|it| &mut it.value)).aggregate(keys, aggregates)
}

/// An argument takes a `varchar` column as `text`, and the aggregate's `ORDER BY` takes it as it is.
fn as_stored(value: &Scalar) -> &Scalar {
    match (&value.op, &value.args[..]) {
        (Op::Relabel, [column @ Scalar { op: Op::Column(_), .. }]) => column,
        _ => value,
    }
}

#[derive(Default)]
struct TwoSteps {
    /// The keys of the first step, and what it computes of the aggregates without `DISTINCT`.
    finer: Vec<Named>,
    parts: Vec<Named>,
    keys: Vec<Named>,
    aggregates: Vec<Named>,
    outputs: Vec<Named>,
}

impl TwoSteps {
    /// `None` unless each aggregate can be added up from parts, or reads nothing but the values that are to be
    /// distinct. A float or a `citext` is not its own key, and so reads more.
    fn of(input: &Rel, keys: &[Named], aggregates: &[Named]) -> Option<TwoSteps> {
        let is_first = |op: &Op| *op == Op::FirstOccurrence;
        let tells_apart = |op: &Op| is_first(op) || *op == Op::Aggregate(Aggregator::CountDistinct);
        let columns =
            aggregates.iter().any(|it| it.value.has(is_first)).then(|| input.columns())?;
        let mut values: Vec<Scalar> = vec![];
        for aggregate in aggregates {
            aggregate.value.any(&mut |part| {
                let own =
                    part.args.iter().filter(|it| tells_apart(&part.op) && it.reads_any(&columns));
                values.extend(own.map(as_stored).cloned());
                false
            });
        }
        let is_plain = |it: &Scalar| {
            it.reads_only(&columns)
                && !it.is_volatile()
                && !it.has(|op| matches!(op, Op::Subquery(_) | Op::Inlined(_)))
        };
        if !keys.iter().chain(aggregates).all(|it| is_plain(&it.value))
            || !(1..=VALUES_MAX).contains(&values.len())
            // They are computed even if nothing reads their aggregate.
            || values.iter().any(Scalar::may_fail)
            || !input.outer_columns().is_empty()
        {
            return None;
        }

        let mut all = TwoSteps::default();
        for Named { column, value } in keys {
            let value = Named::intern(&mut all.finer, value);
            all.keys.push(Named { column: column.clone(), value });
            all.outputs.push(Named::kept(column));
        }
        for aggregate in aggregates {
            if !aggregate.value.has(tells_apart) {
                let part = Named::fresh(aggregate.value.clone());
                let (whole, result) = combination(&part)?;
                all.outputs.push(Named { column: aggregate.column.clone(), ..result });
                all.aggregates.push(whole);
                all.parts.push(part);
                continue;
            }
            let mut own = aggregate.clone();
            own.value.replace(&mut |part| {
                let is_sure = part.op == Op::FirstOccurrence
                    && values
                        .iter()
                        .all(|value| part.args.iter().map(as_stored).any(|it| it == value));
                is_sure.then(|| Scalar::bool(true))
            });
            own.value.replace(&mut |part| {
                values.contains(part).then(|| Named::intern(&mut all.finer, part))
            });
            if own.value.reads_any(&columns) {
                return None;
            }
            all.outputs.push(Named::kept(&own.column));
            all.aggregates.push(own);
        }
        // An aggregate need not read the value that tells its rows apart.
        values.iter().for_each(|value| drop(Named::intern(&mut all.finer, value)));
        Some(all)
    }
}

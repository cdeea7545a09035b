//! The order of `UNION ALL`. PostgreSQL runs the branches in turn, and programs rely on that, as in
//! `lookup UNION ALL default LIMIT 1`. Ours run side by side, so their rows carry keys to be sorted by.
//!
//! Above a join or a window's sort, PostgreSQL's order depends on its plan. Whatever would make a value
//! of that order, or choose rows by it, is refused.

use std::sync::atomic::Ordering;

use super::*;
use crate::plan::{
    Column, Edge, Named, Node, Origin, Rel, SortKey, WindowCall, WindowFunction, is_endless,
};

/// The union's keys, and the column of each with its value on either side.
pub fn of_union(left: &[SortKey], right: &[SortKey]) -> (Vec<SortKey>, Vec<(Column, [Scalar; 2])>) {
    // In a chain of unions, one column numbers all branches.
    let (number, before, left_keys) = match left {
        [SortKey { key, origin: Origin::Branches(count), .. }, rest @ ..] => {
            (key.clone(), *count, rest)
        }
        _ => (Scalar::int8(0), 1, left),
    };
    let origin = match is_mixed(left) || is_mixed(right) {
        true => Origin::Mixed,
        false => Origin::Branches(before + 1),
    };
    let mut keys = vec![(SortKey { origin, ..SortKey::ascending(number) }, Scalar::int8(before))];
    let null = |sort: &SortKey| Scalar::null(sort.key.ty.clone());
    keys.extend(left_keys.iter().map(|sort| (sort.clone(), null(sort))));
    // Sorted branches share columns where they can, so that a long chain stays narrow.
    let mut free = 1;
    for sort in right {
        let fits = |it: &SortKey| (&it.key.ty, it.direction) == (&sort.key.ty, sort.direction);
        let place = (free..keys.len()).find(|place| fits(&keys[*place].0)).unwrap_or_else(|| {
            keys.push((SortKey { key: null(sort), ..*sort }, null(sort)));
            keys.len() - 1
        });
        (keys[place].1, free) = (sort.key.clone(), place + 1);
    }
    let united = keys.into_iter().map(|(left, right)| {
        let column = Column::fresh(right.ty.clone());
        (SortKey { key: column.scalar(), ..left }, (column, [left.key, right]))
    });
    united.unzip()
}

/// That of a join of sides with these orders. A side's own `ORDER BY` does not outlast a join. A function's elements on
/// the left keep theirs, as in a nested loop.
pub fn of_join([left, right]: [Vec<SortKey>; 2]) -> Vec<SortKey> {
    if left.first().is_some_and(|it| it.origin == Origin::Elements) && !is_of_branches(&right) {
        return left;
    }
    [left, right].into_iter().filter(|order| is_of_branches(order)).flatten().map(mixed).collect()
}

/// The same where PostgreSQL runs the right side for each left row in turn. `number` tells those apart.
pub fn of_loop([left, right]: [Vec<SortKey>; 2], number: Scalar) -> Vec<SortKey> {
    left.into_iter().chain([SortKey::ascending(number)]).chain(right).map(mixed).collect()
}

/// A sort by branch gives no row before it has all, and PostgreSQL's reader may stop the recursion.
pub fn check_ends(rel: &Rel) -> Result<()> {
    match sorts_branches_of(rel, is_endless) {
        true => Err(Error::unsupported("the order of UNION ALL beside an endless recursion")),
        false => Ok(()),
    }
}

/// The same for one that might end by itself, and that a reader wants only the first rows of.
pub fn may_not_end(rel: &Rel) -> bool {
    sorts_branches_of(rel, is_cut_short)
}

fn sorts_branches_of(rel: &Rel, test: fn(&Rel) -> bool) -> bool {
    quota::checkpoint();
    matches!(&rel.node, Node::Sort(keys) if is_of_branches(keys) && test(rel))
        || rel.inputs.iter().any(|input| sorts_branches_of(input, test))
}

fn is_cut_short(rel: &Rel) -> bool {
    match &rel.node {
        Node::Limit { fetch: Some(_), .. } => false,
        Node::Recursive { may_be_cut_short, .. } => may_be_cut_short.load(Ordering::Relaxed),
        _ => rel.inputs.iter().any(is_cut_short),
    }
}

/// What is left of the order that a select list has inherited, once its windows are computed.
pub fn after_windows(inherited: Vec<SortKey>, outputs: &[Named]) -> Result<Vec<SortKey>> {
    let has_window = |test: fn(&WindowCall) -> bool| {
        outputs.iter().any(|it| it.value.has(|op| matches!(op, Op::Window(call) if test(call))))
    };
    if !is_of_branches(&inherited) {
        return Ok(inherited);
    }
    if has_window(relies_on_inherited) {
        check_known(&inherited)?;
    }
    Ok(match has_window(|call| call.keys() > call.inherited_keys) {
        true => vec![mixed(SortKey::ascending(Scalar::int8(0)))],
        false => inherited,
    })
}

fn relies_on_inherited(
    WindowCall { function, frame, order, inherited_keys, .. }: &WindowCall,
) -> bool {
    match function {
        _ if *inherited_keys == 0 || order.len() > *inherited_keys => false,
        WindowFunction::Aggregate(it) => {
            it.depends_on_order() || frame.counts_rows && frame.edges != [Edge::Unbounded; 2]
        }
        _ => true,
    }
}

/// For whatever gives other rows or values if its input comes in another order.
pub fn check_known(order: &[SortKey]) -> Result<()> {
    match is_mixed(order) {
        true => Err(Error::unsupported(
            "relying on the order of UNION ALL or VALUES above a join or a window, without ORDER BY,",
        )),
        false => Ok(()),
    }
}

fn mixed(sort: SortKey) -> SortKey {
    SortKey { origin: Origin::Mixed, ..sort }
}

fn is_mixed(order: &[SortKey]) -> bool {
    order.first().is_some_and(|first| first.origin == Origin::Mixed)
}

pub fn is_of_branches(order: &[SortKey]) -> bool {
    order.first().is_some_and(|first| matches!(first.origin, Origin::Branches(_) | Origin::Mixed))
}

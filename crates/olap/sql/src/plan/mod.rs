//! Relational plans: what the binder makes, and what is improved before DataFusion runs it.
//!
//! There are few operators, and they compare values only as Arrow does. PostgreSQL's meaning is
//! all in the expressions, so no rewrite here needs to know about types.

pub mod bounds;
mod collation;
pub mod common;
mod eager;
mod estimate;
pub mod extremes;
pub mod failure;
pub mod filters;
mod finish;
pub mod fold;
mod guard;
mod inlined;
mod joins;
mod percentiles;
mod prune;
mod scalar;
mod sharing;
mod shifted;
pub mod spans;
pub mod subquery;
pub mod totals;
mod volatile;
mod whole_groups;
mod window;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use datafusion::catalog::TableProvider;
use types::{Result, Value};

pub use collation::Collated;
pub use estimate::{estimate_rows, held_side, is_endless, least_groups};
pub use finish::finish;
pub use inlined::Inlined;
pub use scalar::*;
pub use sharing::Optimized;
pub use whole_groups::ORDERED_ROWS_MAX;
pub use window::*;

use crate::{Session, Storage};

#[derive(Clone, Debug)]
pub struct Rel {
    pub node: Node,
    pub inputs: Vec<Rel>,
}

#[derive(Clone, Debug)]
pub enum Node {
    Scan(Scan),
    Values {
        columns: Vec<Column>,
        rows: Vec<Vec<Value>>,
    },
    Project(Vec<Named>),
    /// No condition is tried on a row that an earlier one rejects, unless it cannot fail.
    Filter(Vec<Scalar>),
    /// Its input hides rows from the reader. Nothing that can fail may be moved beneath it, since an error
    /// would tell of them.
    Barrier,
    Join {
        kind: JoinKind,
        conditions: Vec<Scalar>,
    },
    /// Without keys it gives exactly one row.
    Aggregate {
        keys: Vec<Named>,
        aggregates: Vec<Named>,
    },
    /// Only the last rewrite makes it.
    Totals(totals::Totalling),
    /// Its input's rows, and then those that other nodes compute for their shares.
    Gather(Arc<crate::scatter::Gathering>),
    /// Adds columns, whose windows have the same keys.
    Window(Vec<Named>),
    /// Adds columns that run through their arrays side by side.
    Unnest(Vec<Named>),
    Sort(Vec<SortKey>),
    Limit {
        skip: usize,
        fetch: Option<usize>,
    },
    /// `UNION ALL`, by position.
    Union(Vec<Column>),
    /// Its input is computed once for all nodes with this id.
    Shared(Id),
    /// What stands for that in an optimized plan.
    Reader(sharing::Reader),
    /// Its input's one row, with a null in this column. If the input fails, a row of nulls with the error
    /// in this column, for [`failure::raise`].
    Attempt(Column),
    /// A first input, and a second that is repeated over the `WorkTable` of the same id.
    Recursive {
        id: Id,
        columns: Vec<Column>,
        distinct: bool,
        /// Whether some reader wants only its first rows. All its copies share this.
        may_be_cut_short: Arc<AtomicBool>,
    },
    WorkTable {
        id: Id,
        columns: Vec<Column>,
    },
}

#[derive(Clone, Debug)]
pub struct Scan {
    pub name: String,
    pub source: Arc<dyn TableProvider>,
    /// With their places in the source.
    pub columns: Vec<(usize, Column)>,
    /// Conditions that the source may use to skip rows.
    pub hints: Vec<Scalar>,
    /// With this, it gives only the rows that meet them, so nothing above need test them.
    pub storage: Option<Arc<dyn Storage>>,
    /// The columns that nothing above reads. Hints still may.
    pub unread: Vec<(usize, Column)>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum JoinKind {
    Inner,
    Left,
    Full,
    Semi,
    Anti,
    /// Every left row, with whether it has a match.
    Mark(Column),
}

/// An expression, and the column that holds it.
#[derive(Clone, Debug)]
pub struct Named {
    pub column: Column,
    pub value: Scalar,
}

impl Named {
    pub fn fresh(value: Scalar) -> Named {
        Named { column: Column::fresh(value.ty.clone()), value }
    }

    pub fn kept(column: &Column) -> Named {
        Named { column: column.clone(), value: column.scalar() }
    }

    /// The expression, as later operators see it.
    pub fn reference(&self) -> Scalar {
        let column = self.column.scalar().of_domain(self.value.domain);
        column.collated_as(std::slice::from_ref(&self.value))
    }

    /// A reference to `value`, which is added to the list unless it is there.
    pub fn intern(list: &mut Vec<Named>, value: &Scalar) -> Scalar {
        let known = list.iter().position(|named| named.value == *value && !value.is_volatile());
        let index = known.unwrap_or_else(|| {
            list.push(Named::fresh(value.clone()));
            list.len() - 1
        });
        // Equal records may differ in their fields' domains, which go with their own copy of the type.
        Scalar { ty: value.ty.clone(), ..list[index].reference().of_domain(value.domain) }
    }

    pub fn columns(list: &[Named]) -> Vec<Column> {
        list.iter().map(|named| named.column.clone()).collect()
    }

    pub fn substitution(list: &[Named]) -> Substitution {
        list.iter().map(|named| (named.column.id, named.value.clone())).collect()
    }
}

/// The expressions of a node, by shared or by mutable reference.
macro_rules! scalars_of {
    ($node:expr, $iter:ident, $($borrow:tt)+) => {
        match $node {
            Node::Project(list) | Node::Window(list) | Node::Unnest(list) => {
                list.$iter().map(|named| $($borrow)+ named.value).collect()
            }
            Node::Filter(conditions) | Node::Join { conditions, .. } => conditions.$iter().collect(),
            Node::Aggregate { keys, aggregates }
            | Node::Totals(totals::Totalling { keys, measures: aggregates, .. }) => {
                keys.$iter().chain(aggregates).map(|named| $($borrow)+ named.value).collect()
            }
            Node::Sort(keys) => keys.$iter().map(|sort| $($borrow)+ sort.key).collect(),
            _ => vec![],
        }
    };
}

impl Node {
    pub fn scalars(&self) -> Vec<&Scalar> {
        scalars_of!(self, iter, &)
    }

    pub fn scalars_mut(&mut self) -> Vec<&mut Scalar> {
        scalars_of!(self, iter_mut, &mut)
    }

    pub fn over(self, inputs: impl Into<Vec<Rel>>) -> Rel {
        let rel = Rel { node: self, inputs: inputs.into() };
        bounds::check_rel(&rel);
        rel
    }
}

impl Rel {
    /// Rewrites copy their inputs, so a short statement could otherwise make a plan of any size.
    pub const SIZE_MAX: usize = 20_000;

    /// One row of no columns.
    pub fn unit() -> Rel {
        Node::Values { columns: vec![], rows: vec![vec![]] }.over([])
    }

    pub fn project(self, outputs: Vec<Named>) -> Rel {
        Node::Project(outputs).over([self])
    }

    /// Keeps its columns and adds more.
    pub fn extend(self, more: Vec<Named>) -> Rel {
        let outputs = self.columns().iter().map(Named::kept).chain(more).collect();
        self.project(outputs)
    }

    pub fn filter(self, conditions: Vec<Scalar>) -> Rel {
        if conditions.is_empty() { self } else { Node::Filter(conditions).over([self]) }
    }

    pub fn join(self, kind: JoinKind, right: Rel, conditions: Vec<Scalar>) -> Rel {
        Node::Join { kind, conditions }.over([self, right])
    }

    pub fn aggregate(self, keys: Vec<Named>, aggregates: Vec<Named>) -> Rel {
        if keys.is_empty() && aggregates.is_empty() {
            return Rel::unit();
        }
        Node::Aggregate { keys, aggregates }.over([self])
    }

    pub fn union(columns: Vec<Column>, mut inputs: Vec<Rel>) -> Rel {
        match inputs.len() {
            0 => Node::Values { columns, rows: vec![] }.over([]),
            1 => {
                let pairs = columns.into_iter().zip(inputs[0].columns());
                inputs.remove(0).project(
                    pairs.map(|(column, own)| Named { column, value: own.scalar() }).collect(),
                )
            }
            _ => Node::Union(columns).over(inputs),
        }
    }

    pub fn sort(self, keys: Vec<SortKey>) -> Rel {
        if keys.is_empty() { self } else { Node::Sort(keys).over([self]) }
    }

    /// Computes the window functions in `scalars`, and leaves their columns there instead.
    pub fn windows<'a>(mut self, scalars: impl IntoIterator<Item = &'a mut Scalar>) -> Rel {
        let mut calls = vec![];
        for scalar in scalars {
            scalar.replace(&mut |part| {
                matches!(part.op, Op::Window(_)).then(|| Named::intern(&mut calls, part))
            });
        }
        self = self.draw_once(calls.iter_mut().map(|call| &mut call.value));
        let keys = |named: &Named| match &named.value {
            Scalar { op: Op::Window(call), args, .. } => {
                let keys = &args[args.len() - call.keys()..];
                Some((keys.to_vec(), call.order.clone()))
            }
            _ => None,
        };
        while let Some(first) = calls.first().map(keys) {
            self = Node::Window(calls.extract_if(.., |call| keys(call) == first).collect())
                .over([self]);
        }
        self
    }

    /// Filters by a condition that holds window functions.
    pub fn qualify(self, mut condition: Scalar) -> Rel {
        self.windows([&mut condition]).filter(vec![condition])
    }

    pub fn columns(&self) -> Vec<Column> {
        let input = |index: usize| self.inputs[index].columns();
        match &self.node {
            Node::Scan(scan) => scan.columns.iter().map(|(_, column)| column.clone()).collect(),
            Node::Reader(reader) => reader.columns.iter().map(|it| it.0.clone()).collect(),
            Node::Values { columns, .. }
            | Node::Union(columns)
            | Node::Recursive { columns, .. }
            | Node::WorkTable { columns, .. } => columns.clone(),
            Node::Project(outputs) => Named::columns(outputs),
            Node::Window(more) | Node::Unnest(more) => [input(0), Named::columns(more)].concat(),
            Node::Aggregate { keys, aggregates }
            | Node::Totals(totals::Totalling { keys, measures: aggregates, .. }) => {
                [Named::columns(keys), Named::columns(aggregates)].concat()
            }
            Node::Join { kind: JoinKind::Semi | JoinKind::Anti, .. } => input(0),
            Node::Join { kind: JoinKind::Mark(added), .. } | Node::Attempt(added) => {
                [input(0), vec![added.clone()]].concat()
            }
            Node::Join { .. } => [input(0), input(1)].concat(),
            Node::Filter(_)
            | Node::Sort(_)
            | Node::Limit { .. }
            | Node::Shared(_)
            | Node::Barrier
            | Node::Gather(_) => input(0),
        }
    }

    /// The columns of an enclosing query that it reads.
    pub fn outer_columns(&self) -> Vec<Column> {
        let own: Vec<Column> = self.inputs.iter().flat_map(Rel::columns).collect();
        let read = self.node.scalars().into_iter().flat_map(Scalar::columns);
        let mut outer: Vec<Column> =
            read.filter(|c| !own.iter().any(|own| own.id == c.id)).collect();
        outer.extend(self.inputs.iter().flat_map(Rel::outer_columns));
        outer.sort_by_key(|column| column.id);
        outer.dedup_by_key(|column| column.id);
        outer
    }

    /// Replaces columns of an enclosing query.
    pub fn substitute_outer(&mut self, substitution: &Substitution) {
        // Copies of one plan share their inner ids, so an outer id may mean something else here.
        let mut visible = substitution.clone();
        for own in self.inputs.iter().flat_map(Rel::columns) {
            visible.remove(&own.id);
        }
        self.node.scalars_mut().into_iter().for_each(|scalar| scalar.substitute(&visible));
        self.inputs.iter_mut().for_each(|input| input.substitute_outer(substitution));
    }

    pub fn any(&self, test: &impl Fn(&Node) -> bool) -> bool {
        quota::checkpoint();
        test(&self.node) || self.inputs.iter().any(|input| input.any(test))
    }

    pub fn any_scalar(&self, test: &impl Fn(&Scalar) -> bool) -> bool {
        self.any(&|node| node.scalars().into_iter().any(test))
    }

    pub fn size(&self) -> usize {
        1 + self.inputs.iter().map(Rel::size).sum::<usize>()
    }

    /// Notes that only its first rows are wanted. PostgreSQL then stops the recursions that it need not
    /// sort or group, so they may have no end of their own.
    pub fn cut_short(&self) {
        quota::checkpoint();
        match &self.node {
            Node::Sort(keys) if keys[0].origin == Origin::Sort => return,
            Node::Aggregate { .. } => return,
            Node::Recursive { may_be_cut_short, .. } => {
                may_be_cut_short.store(true, Ordering::Relaxed)
            }
            _ => {}
        }
        self.inputs.iter().for_each(Rel::cut_short)
    }

    /// Of a recursion's step: where its columns are that have only so many values in all its rounds.
    pub fn finite_places(&self) -> Vec<usize> {
        let (finite, own) = (self.finite_scalars(), self.columns());
        (0..own.len()).filter(|place| finite.contains(&own[*place].scalar())).collect()
    }

    /// What is made of tables' values alone, or equals such a thing.
    fn finite_scalars(&self) -> Vec<Scalar> {
        if !self.any(&|node| matches!(node, Node::WorkTable { .. })) {
            let is_fixed = !self.any_scalar(&Scalar::is_volatile);
            return self.columns().iter().filter(|_| is_fixed).map(Column::scalar).collect();
        }
        let finite: Vec<_> = self.inputs.iter().flat_map(Rel::finite_scalars).collect();
        let is_finite = |it: &Scalar| {
            let is_made_of_them = it.columns().iter().all(|it| finite.contains(&it.scalar()));
            finite.contains(it) || is_made_of_them && !it.is_volatile()
        };
        let more = match &self.node {
            Node::Project(outputs) => {
                let made = outputs.iter().filter(|it| is_finite(&it.value));
                made.map(|it| it.column.scalar()).collect()
            }
            Node::Filter(all)
            | Node::Join { kind: JoinKind::Inner | JoinKind::Semi, conditions: all } => {
                let equal = all.iter().filter(|it| it.op == Op::Compare(Comparison::Equal));
                let tied = equal.filter(|it| it.args.iter().any(is_finite));
                tied.flat_map(|it| it.args.clone()).collect()
            }
            _ => vec![],
        };
        [finite, more].concat()
    }

    /// A plan whose copies all give the same rows.
    pub fn repeatable(self) -> Rel {
        let varies = |node: &Node| {
            let depends_on_order = |op: &Op| matches!(op, Op::Aggregate(a) if a.depends_on_order());
            matches!(node, Node::Limit { .. } | Node::Window(_))
                || node.scalars().iter().any(|s| s.is_volatile() || s.has(depends_on_order))
        };
        let is_shared = matches!(self.node, Node::Shared(_));
        if !is_shared && self.any(&varies) { Node::Shared(Id::fresh()).over([self]) } else { self }
    }

    /// Computed once however many copies are made of it, if that can be done.
    pub fn shared(self) -> Rel {
        let is_recursive = |node: &Node| matches!(node, Node::WorkTable { .. });
        match matches!(self.node, Node::Shared(_)) || self.any(&is_recursive) {
            false if self.outer_columns().is_empty() => Node::Shared(Id::fresh()).over([self]),
            _ => self.repeatable(),
        }
    }

    fn count_shared(&self, uses: &mut HashMap<Id, usize>) {
        if let Node::Shared(id) = self.node {
            let count = uses.entry(id).or_default();
            *count += 1;
            if *count > 1 {
                return;
            }
        }
        self.inputs.iter().for_each(|input| input.count_shared(uses));
    }

    pub fn optimize(mut self, session: &Session) -> Result<Optimized> {
        self.check_drawn_once()?;
        let mut uses = HashMap::new();
        self.count_shared(&mut uses);
        self.simplify(&uses, session)?;
        Ok(sharing::optimize(self, session))
    }

    fn simplify(&mut self, uses: &HashMap<Id, usize>, session: &Session) -> Result<()> {
        while matches!(&self.node, Node::Shared(id) if uses.get(id) == Some(&1)) {
            *self = self.inputs.remove(0);
        }
        // DataFusion's sort panics when it is asked for no rows.
        if let Node::Limit { fetch: Some(0), .. } = self.node {
            *self = Rel::union(self.columns(), vec![]);
        }
        self.inputs.iter_mut().try_for_each(|input| input.simplify(uses, session))?;
        self.node.scalars_mut().into_iter().try_for_each(|scalar| fold::fold(scalar, session))?;
        self.compute_keys_first();
        extremes::split(self);
        Ok(())
    }

    /// Sorts only by columns: DataFusion's reasoning about the order of other expressions can end
    /// in a plan that fails its own checks.
    fn compute_keys_first(&mut self) {
        let keys: Vec<&mut Scalar> = match &mut self.node {
            Node::Sort(keys) => keys.iter_mut().map(|sort| &mut sort.key).collect(),
            Node::Window(calls) => calls.iter_mut().flat_map(|call| &mut call.value.args).collect(),
            _ => return,
        };
        let mut computed = vec![];
        for key in keys.into_iter().filter(|key| !matches!(key.op, Op::Column(_) | Op::Constant(_)))
        {
            let known =
                computed.iter().find(|known: &&Named| known.value == *key).map(Named::reference);
            *key = known.unwrap_or_else(|| Named::intern(&mut computed, key));
        }
        if !computed.is_empty() {
            let input = self.inputs.remove(0);
            self.inputs.push(input.extend(computed));
        }
    }
}

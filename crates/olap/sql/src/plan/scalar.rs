//! Typed expressions, in which every conversion is spelled out.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use types::{PgType, Value};

use super::subquery::Subquery;
use super::{Collated, Inlined, WindowCall, bounds};
use crate::functions::aggregate::Aggregator;
use crate::functions::{Kernel, Traits};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u64);

impl Id {
    pub fn fresh() -> Id {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Id(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Column {
    pub id: Id,
    pub ty: PgType,
}

impl Column {
    pub fn fresh(ty: PgType) -> Column {
        Column { id: Id::fresh(), ty }
    }

    pub fn scalar(&self) -> Scalar {
        Scalar::new(Op::Column(self.id), vec![], self.ty.clone())
    }
}

#[derive(Debug)]
pub struct Scalar {
    pub op: Op,
    pub args: Vec<Scalar>,
    pub ty: PgType,
    /// The oid of its domain over `ty`. Only the binder knows it, and it has no bearing on equality.
    pub domain: Option<u32>,
}

/// Copying is how a plan grows, and by allocations of a kind that is never refused.
impl Clone for Scalar {
    fn clone(&self) -> Scalar {
        quota::checkpoint();
        Scalar { op: self.op.clone(), args: self.args.clone(), ty: self.ty.clone(), ..*self }
    }
}

impl PartialEq for Scalar {
    fn eq(&self, other: &Scalar) -> bool {
        quota::checkpoint();
        self.op == other.op && self.args == other.args && self.ty == other.ty
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Op {
    Column(Id),
    Constant(Value),
    Call(Callee),
    /// The same bits as another type.
    Relabel,
    /// Arrow's own comparison, of arguments in one Arrow type.
    Compare(Comparison),
    /// Whether the first argument is one of the others, which are constants.
    In,
    And,
    Or,
    Not,
    IsNull,
    /// Pairs of a condition and a result, then the default.
    Case,
    Aggregate(Aggregator),
    /// The function's arguments, then the keys of its frame, its partition and its order.
    Window(Arc<WindowCall>),

    // The binder leaves none of the following in a finished plan.
    /// Only while a statement is described.
    Parameter(usize),
    Collate {
        collated: Collated,
        explicit: bool,
    },
    /// Its arguments are the values of its parameters.
    Subquery(Arc<Subquery>),
    Inlined(Arc<Inlined>),
    /// `GROUPING(...)`.
    Grouping,
    /// True in one row of each group for each combination of its arguments: `DISTINCT`.
    FirstOccurrence,
    /// A row for each element of its argument.
    Unnest,
}

impl Op {
    pub fn may_fail(&self) -> bool {
        match self {
            Op::Call(callee) => !callee.traits.total,
            Op::Inlined(function) => function.may_fail,
            _ => false,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Callee {
    /// With the types, this identifies the kernel.
    pub name: &'static str,
    pub kernel: Kernel,
    pub traits: Traits,
    /// Of a volatile call, the same in all copies that are made of it.
    pub site: Option<Id>,
}

impl Callee {
    pub fn new(name: &'static str, kernel: Kernel, traits: Traits) -> Callee {
        Callee { name, kernel, traits, site: traits.volatile.then(Id::fresh) }
    }
}

impl PartialEq for Callee {
    fn eq(&self, other: &Callee) -> bool {
        self.name == other.name && self.traits == other.traits
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Comparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    NotDistinct,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Direction {
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SortKey {
    /// In a form that Arrow sorts as PostgreSQL does.
    pub key: Scalar,
    pub direction: Direction,
    pub origin: Origin,
}

/// Why PostgreSQL's rows are in the order of a key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Origin {
    Sort,
    /// It numbers so many branches of `UNION ALL`, from 0.
    Branches(i64),
    /// It numbers what a function gives for an outer row. A join keeps that order, as a nested loop does.
    Elements,
    /// Branches were in turn beneath a join or a window, which may have mixed them.
    Mixed,
}

impl SortKey {
    pub fn new(key: Scalar, direction: Direction) -> SortKey {
        SortKey { key, direction, origin: Origin::Sort }
    }

    pub fn ascending(key: Scalar) -> SortKey {
        SortKey::new(key, Direction::default())
    }
}

pub type Substitution = HashMap<Id, Scalar>;

impl Scalar {
    pub fn new(op: Op, args: Vec<Scalar>, ty: PgType) -> Scalar {
        let scalar = Scalar { op, args, ty, domain: None };
        bounds::check_scalar(&scalar);
        scalar
    }

    pub fn constant(value: Value, ty: PgType) -> Scalar {
        Scalar::new(Op::Constant(value), vec![], ty)
    }

    pub fn null(ty: PgType) -> Scalar {
        Scalar::constant(Value::Null, ty)
    }

    pub fn bool(value: bool) -> Scalar {
        Scalar::constant(Value::Bool(value), PgType::Bool)
    }

    pub fn int8(value: i64) -> Scalar {
        Scalar::constant(Value::Int8(value), PgType::Int8)
    }

    pub fn call(name: &'static str, kernel: Kernel, args: Vec<Scalar>, ty: PgType) -> Scalar {
        Scalar::new(Op::Call(Callee::new(name, kernel, Traits::default())), args, ty)
    }

    /// A call that cannot fail.
    pub fn total(name: &'static str, kernel: Kernel, args: Vec<Scalar>, ty: PgType) -> Scalar {
        let traits = Traits { total: true, ..Traits::default() };
        Scalar::new(Op::Call(Callee::new(name, kernel, traits)), args, ty)
    }

    /// The same call, known to give null if any argument is null.
    pub fn strict(mut self) -> Scalar {
        if let Op::Call(callee) = &mut self.op {
            callee.traits.strict = true;
        }
        self
    }

    pub fn of_domain(self, domain: Option<u32>) -> Scalar {
        Scalar { domain, ..self }
    }

    pub fn relabel(self, ty: PgType) -> Scalar {
        if self.ty == ty { self } else { Scalar::new(Op::Relabel, vec![self], ty) }
    }

    pub fn compare(self, comparison: Comparison, other: Scalar) -> Scalar {
        Scalar::new(Op::Compare(comparison), vec![self, other], PgType::Bool)
    }

    pub fn and(conditions: Vec<Scalar>) -> Scalar {
        Scalar::new(Op::And, conditions, PgType::Bool)
    }

    pub fn or(conditions: Vec<Scalar>) -> Scalar {
        Scalar::new(Op::Or, conditions, PgType::Bool)
    }

    pub fn negated(self) -> Scalar {
        Scalar::new(Op::Not, vec![self], PgType::Bool)
    }

    pub fn null_test(self) -> Scalar {
        Scalar::new(Op::IsNull, vec![self], PgType::Bool)
    }

    /// `CASE WHEN self THEN then ELSE otherwise END`.
    pub fn choose(self, then: Scalar, otherwise: Scalar) -> Scalar {
        let ty = then.ty.clone();
        Scalar::new(Op::Case, vec![self, then, otherwise], ty)
    }

    /// `then` where `self` is true, and null elsewhere.
    pub fn only(self, then: Scalar) -> Scalar {
        let null = Scalar::null(then.ty.clone());
        self.choose(then, null)
    }

    pub fn or_else(self, otherwise: Scalar) -> Scalar {
        self.clone().null_test().negated().choose(self, otherwise)
    }

    pub fn value(&self) -> Option<&Value> {
        match &self.op {
            Op::Constant(value) => Some(value),
            _ => None,
        }
    }

    pub fn any(&self, test: &mut impl FnMut(&Scalar) -> bool) -> bool {
        quota::checkpoint();
        test(self) || self.args.iter().any(|arg| arg.any(test))
    }

    /// How many parts it has.
    pub fn size(&self) -> usize {
        self.weighed(&|_| 1)
    }

    pub(super) fn weighed(&self, weight: &dyn Fn(&Scalar) -> usize) -> usize {
        let arguments = self.args.iter().map(|it| it.weighed(weight));
        match &self.op {
            Op::Inlined(function) => function.size(arguments),
            _ => arguments.fold(weight(self), usize::saturating_add),
        }
    }

    pub fn has(&self, test: impl Fn(&Op) -> bool) -> bool {
        self.any(&mut |part| test(&part.op))
    }

    pub fn is_volatile(&self) -> bool {
        self.has(|op| match op {
            Op::Call(callee) => callee.traits.volatile,
            Op::Subquery(subquery) => subquery.rel.any_scalar(&|scalar| scalar.is_volatile()),
            _ => false,
        })
    }

    /// Whether it is an aggregate whose state grows with its rows.
    pub fn keeps_rows(&self) -> bool {
        matches!(self.op, Op::Aggregate(Aggregator::Fold(fold)) if fold.keeps_rows)
    }

    pub fn may_fail(&self) -> bool {
        self.has(Op::may_fail)
    }

    /// The columns that it reads, with repeats.
    pub fn columns(&self) -> Vec<Column> {
        let mut columns = vec![];
        self.any(&mut |part| {
            if let Op::Column(id) = part.op {
                columns.push(Column { id, ty: part.ty.clone() });
            }
            false
        });
        columns
    }

    pub fn reads_only(&self, columns: &[Column]) -> bool {
        !self.has(|op| matches!(op, Op::Column(id) if !columns.iter().any(|c| c.id == *id)))
    }

    pub fn reads_any(&self, columns: &[Column]) -> bool {
        self.has(|op| matches!(op, Op::Column(id) if columns.iter().any(|c| c.id == *id)))
    }

    /// Replaces the outermost parts for which `replacement` gives something.
    pub fn replace(&mut self, replacement: &mut impl FnMut(&Scalar) -> Option<Scalar>) {
        match replacement(self) {
            Some(new) => *self = new,
            None => self.args.iter_mut().for_each(|arg| arg.replace(replacement)),
        }
    }

    pub fn substitute(&mut self, substitution: &Substitution) {
        self.replace(&mut |part| match &part.op {
            Op::Column(id) => substitution.get(id).cloned(),
            _ => None,
        });
        bounds::check_scalar(self);
    }

    /// The conditions that must all be true for it to be.
    pub fn conjuncts(self) -> Vec<Scalar> {
        match self.op {
            Op::And => self.args.into_iter().flat_map(Scalar::conjuncts).collect(),
            Op::Constant(Value::Bool(true)) => vec![],
            _ => vec![self],
        }
    }
}

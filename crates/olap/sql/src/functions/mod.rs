//! The functions and operators that are known to agree with PostgreSQL's, one family to a file.
//!
//! A call is resolved by PostgreSQL's rules among the signatures here. So list a name's
//! signatures as `\df` and `\do` do: with one left out, a call may resolve to another.

pub mod aggregate;
pub mod arithmetic;
pub mod array;
pub mod cast;
pub mod collation;
pub mod collator;
pub mod compare;
pub mod datetime;
pub mod decimal;
mod enums;
pub mod folds;
mod format;
mod interval;
pub mod json;
mod kernel;
mod math;
mod memo;
mod money;
pub mod named_cast;
mod network;
mod newer;
mod pattern;
mod range;
mod series;
mod short;
pub mod signature;
pub mod sortable;
pub mod statistics;
pub mod system;
pub mod text;
mod transcendental;

use std::collections::HashMap;
use std::sync::LazyLock;

use types::{PgType, Result, Version};

pub use kernel::{Call, Declared, Form, Kernel, Output, decimals, form, texts};
pub(crate) use kernel::{functions, kernel};
pub use pattern::forget_compiled;

use crate::plan::Scalar;

/// What every version of PostgreSQL has.
pub static TABLE: LazyLock<Table> = LazyLock::new(common);

static TABLE_OF_18: LazyLock<Table> = LazyLock::new(|| {
    let mut table = common();
    newer::register(&mut table);
    table
});

fn common() -> Table {
    let mut table = Table::default();
    aggregate::register(&mut table);
    arithmetic::register(&mut table);
    collation::register(&mut table);
    compare::register(&mut table);
    array::register(&mut table);
    datetime::register(&mut table);
    enums::register(&mut table);
    format::register(&mut table);
    interval::register(&mut table);
    json::register(&mut table);
    math::register(&mut table);
    money::register(&mut table);
    network::register(&mut table);
    pattern::register(&mut table);
    range::register(&mut table);
    series::register(&mut table);
    text::register(&mut table);
    transcendental::register(&mut table);
    statistics::register(&mut table);
    system::register(&mut table);
    table
}

#[derive(Default)]
pub struct Table {
    by_name: HashMap<&'static str, Vec<Function>>,
}

impl Table {
    pub fn of(version: Version) -> &'static Table {
        if version >= Version::V18 { &TABLE_OF_18 } else { &TABLE }
    }

    pub fn add(&mut self, names: &[&'static str], function: Function) {
        for name in names {
            self.by_name.entry(name).or_default().push(function.clone());
        }
    }

    pub fn named(&self, name: &str) -> Option<(&'static str, &[Function])> {
        self.by_name.get_key_value(name).map(|(name, functions)| (*name, functions.as_slice()))
    }
}

/// Makes an expression out of a call's arguments, which already have the declared types.
pub type Expansion = fn(Vec<Scalar>, &PgType) -> Result<Scalar>;

#[derive(Clone)]
pub struct Function {
    pub parameters: Vec<Declared>,
    pub result: Declared,
    pub body: Body,
    pub traits: Traits,
    /// The last parameter stands for one or more.
    pub variadic: bool,
    /// It knows the cases and classes of letters, or their order, only as C.UTF-8 has them.
    pub collated: bool,
    /// Its polymorphic arguments are not converted: they must have one known type already. Nor are
    /// any, if it takes a range.
    pub alike: bool,
    /// If it returns a set, the names of its columns. Its kernel then returns an array of the
    /// rows, each a record if there are several columns.
    pub set_columns: Option<&'static [(&'static str, Declared)]>,
}

#[derive(Clone, Copy)]
pub enum Body {
    Kernel(Kernel),
    Expansion(Expansion),
    /// An expansion that holds aggregates.
    Aggregate(fn(&aggregate::Input, &PgType) -> Result<Scalar>),
}

/// What the planner must know of a kernel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Traits {
    /// It never fails, so it may run on rows that a condition would have kept from it.
    pub total: bool,
    /// It may give another result each time.
    pub volatile: bool,
    /// It is known to give null if any argument is.
    pub strict: bool,
}

impl Function {
    pub fn new(parameters: Vec<Declared>, result: Declared, kernel: Kernel) -> Function {
        Function::with_body(parameters, result, Body::Kernel(kernel))
    }

    pub fn expanding(parameters: Vec<Declared>, result: Declared, to: Expansion) -> Function {
        Function::with_body(parameters, result, Body::Expansion(to))
    }

    pub fn with_body(parameters: Vec<Declared>, result: Declared, body: Body) -> Function {
        let traits = Traits::default();
        Function {
            parameters,
            result,
            body,
            traits,
            variadic: false,
            collated: false,
            alike: false,
            set_columns: None,
        }
    }

    pub fn total(mut self) -> Function {
        self.traits.total = true;
        self
    }

    pub fn strict(mut self) -> Function {
        self.traits.strict = true;
        self
    }

    pub fn volatile(mut self) -> Function {
        self.traits.volatile = true;
        self
    }

    pub fn variadic(self) -> Function {
        Function { variadic: true, ..self }
    }

    pub fn alike(self) -> Function {
        Function { alike: true, ..self }
    }

    pub fn collated(self) -> Function {
        Function { collated: true, ..self }
    }

    /// Returns a set of the declared result type: the body gives a `types::Array` of them.
    pub fn set(self) -> Function {
        self.set_of(&[])
    }

    /// Returns a set with named columns, in place of the declared result type.
    pub fn set_of(self, columns: &'static [(&'static str, Declared)]) -> Function {
        Function { set_columns: Some(columns), ..self }
    }
}

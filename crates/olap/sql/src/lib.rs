//! PostgreSQL's SQL, with PostgreSQL's answers, as DataFusion plans.
//!
//! A statement is parsed by PostgreSQL's own grammar, bound to names and types by its rules
//! (`bind`), improved (`plan`), and handed to DataFusion with our own kernels for whatever it would
//! compute differently (`functions`, `lower`). This crate knows no storage and no socket.
//!
//! Plans are walked recursively: call it on threads with [`STACK_BYTES`] of stack.

mod bind;
mod catalog;
mod copy;
mod encode;
mod error;
mod functions;
mod introspection;
mod legend;
mod literals;
mod lower;
mod parser;
mod physical;
mod plan;
mod prepared;
mod query;
mod repeats;
mod scatter;
mod session;
mod statement;
mod temporary;
mod totals;

pub use bind::read_only;
pub use catalog::{
    Blocks, Catalog, Estimates, KeptTotals, Part, Policy, Relation, Replicated, RouteToTotals,
    Storage, TableColumn, VirtualColumn, collation_oids,
};
pub use copy::CopyFormat;
pub use encode::{Format, decode, encode};
pub use error::from_datafusion;
pub use functions::signature::{Signature, signatures};
pub use introspection::Introspection;
pub use legend::Legend;
pub use literals::{
    FunctionLiteral, FunctionLiterals, Occasion, Readings, changed_meaning, is_changed_meaning,
    may_name_the_clock,
};
pub use parser::{complaint_without_constants, constants, without_constants};
pub use physical::{EXACT_CONSUMER, Sieve, passing, planner, with_nulls};
pub use prepared::{Invalidations, Revision};
pub use query::{Description, Field, Plan, Query, Resolved};
pub use scatter::{Errand, Helpers, Scatter, Share};
pub use session::{Backends, Session};
pub use statement::{CopiedTable, ExplainOptions, Statement, parse, parse_as};
pub use temporary::{
    Action, Change, Creation, EDITED, Edit, Insertion, OnCommit, ROW_NUMBER, STAGED,
    SYSTEM_COLUMNS, Shape, TEMPORARY_SCHEMA, choose_name, duplicate_relation,
};
pub use totals::{Recipe, Subtotals, Totals};

/// Makes now what would be made at its first use, by a statement that may be stopped halfway.
pub fn initialize() {
    std::sync::LazyLock::force(&functions::TABLE);
    std::sync::LazyLock::force(&types::named::BUILTINS);
    functions::Table::of(types::Version::V18);
    locale::cube_root(0.0);
}

/// Gives back what statements have left on this thread. For a thread that is about to be idle.
pub fn release_thread() {
    functions::forget_compiled();
    quota::release_stack(STACK_BYTES);
}

/// Enough for the most deeply nested statement that is accepted.
pub const STACK_BYTES: usize = 16 << 20;

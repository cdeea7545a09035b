//! From PostgreSQL's parse tree to a typed plan, by PostgreSQL's rules for names and types.
//!
//! Whatever is not recognised here is refused by name; nothing is passed on in the hope that it
//! means the same to DataFusion.

mod assignment;
mod blocks;
mod branch_order;
mod call;
mod coerce;
mod domain;
mod expr;
mod frame;
mod from;
mod from_function;
mod group;
mod literal;
mod loan;
mod naming;
mod occurrences;
mod operator;
mod parameter;
mod passed_over;
mod policy;
mod query;
mod resolve;
mod rollup;
mod row;
mod scope;
mod select;
mod set_operation;
mod sql_function;
mod sublink;
pub mod system_names;
pub mod type_name;
mod user_defined;
mod virtual_column;
mod window;
mod with;

use std::collections::{BTreeMap, BTreeSet};

use pg_query::NodeEnum as Ast;
use pg_query::protobuf::{self as pb, Node as AstNode};
use types::{Definitions, Error, PgType, Result, SqlState, Value};

pub use assignment::{Assignment, is_bare_values};
pub use branch_order::{check_ends, may_not_end};
pub use domain::UNKNOWN_DOMAIN;
use domain::common_domain;
pub use query::Bound;

use crate::plan::{Id, Op, Scalar, fold::fold};
use crate::{Catalog, Session};
pub use user_defined::check_citext;

/// How deep expressions, joins, subqueries and views may nest.
const DEPTH_MAX: usize = 500;

pub struct Binder<'a> {
    pub catalog: &'a dyn Catalog,
    definitions: &'a Definitions,
    pub session: &'a Session,
    pub kept: literal::Kept,
    pub labels: crate::prepared::Labels,
    /// The types of `$1` and on, `Unknown` until a use settles them.
    pub parameter_types: Vec<PgType>,
    /// `None` while a statement is only described.
    parameter_values: Option<&'a [Value]>,
    /// Unless the client gave it a type, such a parameter is of that domain from there on.
    parameters_cast_to_domains: Vec<i32>,
    /// Those that were used with no type, and were not given one there.
    untyped_parameters: BTreeSet<usize>,
    /// This reading of the statement is the one that finds its parameters' types.
    pub infers_types: bool,
    /// It has bound a window function without its window, so it has found only those types.
    pub has_put_off_windows: bool,
    /// The innermost query's is last.
    scopes: Vec<scope::Scope>,
    common_tables: Vec<with::CommonTable>,
    /// The columns that the reader may not name, each with what it is told.
    denied_columns: BTreeMap<Id, Error>,
    /// The types of the whole rows that were named, each with the type that its table gives it.
    row_types: Vec<(PgType, PgType)>,
    /// The types of the records that were made, each with the domains of its fields.
    row_domains: Vec<(PgType, Vec<Option<u32>>)>,
    /// Those among them whose fields PostgreSQL could not find.
    untraced_rows: Vec<PgType>,
    /// A row with a bare literal has shared a column or an array with another, whose type may now stand for it.
    mixes_literal_rows: std::cell::Cell<bool>,
    subquery_names: naming::SubqueryNames,
    /// The SQL is a view's or a domain's, whose names PostgreSQL has already resolved.
    is_in_view: bool,
    /// It has met `COLLATE "default"`, which leaves no trace in a query's result columns.
    names_default_collation: bool,
    /// PostgreSQL would not call the operators that are being bound, so they take no privilege.
    are_operators_ours: bool,
    /// The users' functions in whose bodies this SQL is, and the arguments of the innermost.
    callers: Vec<u32>,
    arguments: sql_function::Arguments,
    /// One of them has a role or a search path of its own.
    has_own_session: bool,
    depth: usize,
}

impl<'a> Binder<'a> {
    pub fn new(
        catalog: &'a dyn Catalog,
        session: &'a Session,
        parameter_types: Vec<PgType>,
        parameter_values: Option<&'a [Value]>,
    ) -> Binder<'a> {
        let (scopes, common_tables) = (vec![], vec![]);
        Binder {
            catalog,
            session,
            parameter_types,
            parameter_values,
            parameters_cast_to_domains: vec![],
            untyped_parameters: BTreeSet::new(),
            infers_types: false,
            has_put_off_windows: false,
            scopes,
            common_tables,
            denied_columns: BTreeMap::new(),
            definitions: catalog.definitions(),
            row_types: vec![],
            row_domains: vec![],
            untraced_rows: vec![],
            mixes_literal_rows: false.into(),
            subquery_names: Default::default(),
            kept: Default::default(),
            labels: Default::default(),
            is_in_view: false,
            names_default_collation: false,
            are_operators_ours: false,
            callers: vec![],
            has_own_session: false,
            arguments: Default::default(),
            depth: 0,
        }
    }

    /// Whether the statement is to be run, and not just described.
    pub fn is_for_run(&self) -> bool {
        self.parameter_values.is_some()
    }

    fn for_stored_sql<'b>(&self, catalog: &'b dyn Catalog) -> Binder<'b>
    where
        'a: 'b,
    {
        let fresh = Binder::new(catalog, self.session, vec![], Some(&[]));
        Binder {
            depth: self.depth,
            is_in_view: true,
            kept: self.kept.inside(),
            callers: self.callers.clone(),
            has_own_session: self.has_own_session,
            ..fresh
        }
    }

    fn deeper<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth >= DEPTH_MAX {
            return Err(SqlState::STATEMENT_TOO_COMPLEX.error("the statement is nested too deeply"));
        }
        self.depth += 1;
        let result = bind(self);
        self.depth -= 1;
        result
    }

    /// For operators that only stand in for what PostgreSQL does, on operands that are already bound.
    fn with_our_operators<T>(&mut self, bind: impl FnOnce(&mut Self) -> T) -> T {
        let before = std::mem::replace(&mut self.are_operators_ours, true);
        let result = bind(self);
        self.are_operators_ours = before;
        result
    }

    pub fn check_system_schema(&self) -> Result<()> {
        self.catalog.check_usage("pg_catalog")
    }

    /// The value of an expression that must be constant. While describing it may not be known.
    fn evaluate(&self, mut scalar: Scalar, what: &str) -> Result<Option<Value>> {
        fold(&mut scalar, self.session)?;
        match scalar.op {
            Op::Constant(value) => Ok(Some(value)),
            _ if scalar.has(|op| matches!(op, Op::Parameter(_))) => Ok(None),
            _ => Err(Error::unsupported(format!("{what} that is not constant"))),
        }
    }

    /// The schemas in which a name is looked for.
    fn schemas<'s>(&'s self, given: &'s str) -> Vec<&'s str> {
        let path = self.session.search_path.iter().map(String::as_str);
        match given {
            "" if path.clone().any(|schema| schema == "pg_catalog") => path.collect(),
            "" => ["pg_catalog"].into_iter().chain(path).collect(),
            _ => vec![given],
        }
    }
}

pub fn ast(node: &AstNode) -> Result<&Ast> {
    node.node.as_ref().ok_or_else(incomplete)
}

pub fn child(node: &Option<Box<AstNode>>) -> Result<&AstNode> {
    node.as_deref().ok_or_else(incomplete)
}

pub fn incomplete() -> Error {
    Error::internal("the parse tree lacks a part")
}

/// The parts of a dotted name, without a final `*`.
pub fn names(nodes: &[AstNode]) -> Vec<&str> {
    nodes
        .iter()
        .filter_map(|node| {
            if let Some(Ast::String(name)) = &node.node { Some(name.sval.as_str()) } else { None }
        })
        .collect()
}

/// The name of a function or operator, which must be a built-in one.
pub fn builtin_name(nodes: &[AstNode]) -> Result<&str> {
    match names(nodes)[..] {
        [name] | ["pg_catalog", name] => Ok(name),
        ref parts => Err(Error::unsupported(format!("function {}", parts.join(".")))),
    }
}

fn list(node: &AstNode) -> Result<&[AstNode]> {
    match ast(node)? {
        Ast::List(list) => Ok(&list.items),
        _ => Err(incomplete()),
    }
}

pub fn select_statement(node: &AstNode) -> Result<&pb::SelectStmt> {
    match ast(node)? {
        Ast::SelectStmt(select) => Ok(select),
        other => Err(read_only(&node_name(other))),
    }
}

pub fn read_only(statement: &str) -> Error {
    let statement = statement.trim_end_matches(" STMT");
    SqlState::READ_ONLY
        .error(format!("cannot execute {statement} on the analytic endpoint, which is read-only"))
}

/// A node's kind in words, such as `XML EXPR`.
pub fn node_name(node: &Ast) -> String {
    let mut words = String::new();
    for letter in format!("{node:?}").chars().take_while(char::is_ascii_alphanumeric) {
        words.extend((letter.is_ascii_uppercase() && !words.is_empty()).then_some(' '));
        words.push(letter.to_ascii_uppercase());
    }
    words
}

/// PostgreSQL's bound on the columns of a row.
fn check_width(entries: usize, what: &str) -> Result<()> {
    const ENTRIES_MAX: usize = 1664;
    let message = || format!("{what} can have at most {ENTRIES_MAX} entries");
    (entries <= ENTRIES_MAX)
        .then_some(())
        .ok_or_else(|| SqlState::TOO_MANY_COLUMNS.error(message()))
}

/// Refuses aggregates, windows and sets where they cannot be computed.
fn only_plain(scalar: Scalar, place: &str) -> Result<Scalar> {
    if scalar.has(|op| matches!(op, Op::Aggregate(_) | Op::Grouping)) {
        return Err(SqlState::GROUPING_ERROR
            .error(format!("aggregate functions are not allowed in {place}")));
    }
    without_windows(scalar, place)
}

fn without_windows(scalar: Scalar, place: &str) -> Result<Scalar> {
    if scalar.has(|op| matches!(op, Op::Window(_))) {
        return Err(
            SqlState::WINDOWING_ERROR.error(format!("window functions are not allowed in {place}"))
        );
    }
    if scalar.has(|op| matches!(op, Op::Unnest)) {
        return Err(Error::unsupported(format!("a set-returning function in {place}")));
    }
    Ok(scalar)
}

/// For an expression that is about to be computed more than once.
fn repeatable(scalar: Scalar, place: &str) -> Result<Scalar> {
    /// Nested repeats would double a plan's size at each level.
    const PARTS_MAX: usize = 5000;
    if scalar.is_volatile() {
        return Err(Error::unsupported(format!("a volatile function in {place}")));
    }
    if scalar.size() > PARTS_MAX {
        return Err(
            SqlState::STATEMENT_TOO_COMPLEX.error(format!("an argument of {place} is too large"))
        );
    }
    Ok(scalar)
}

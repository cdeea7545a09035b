//! The statements that make and change a session's temporary tables. Where their rows are kept is the
//! caller's business: each change is a query that gives the new rows.

mod create;
mod naming;
mod shape;

use pg_query::NodeEnum as Ast;
use pg_query::protobuf::{self as pb, Node as AstNode};
use types::{Error, Result, Version};

use crate::bind::{ast, incomplete, names};
use crate::statement::options;
use crate::{CopyFormat, Query};
pub use create::{Creation, OnCommit};
pub use naming::{choose_name, duplicate_relation};
pub use shape::{Edit, Insertion, Shape};

pub const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"];

pub const TEMPORARY_SCHEMA: &str = "pg_temp";
/// While a statement runs, the table that it takes rows from. No SQL can spell this name, or the next.
pub const STAGED: &str = "\0staged";
/// A last column of that table, which is no part of its rows.
pub const ROW_NUMBER: &str = "\0number";

/// The numbered rows of a table that the row store is asked to edit.
pub const EDITED: &str = "tidemark edited";

#[derive(Clone, Debug)]
pub struct Change {
    /// Such as `DROP TABLE`.
    pub command: &'static str,
    /// Each with its schema, which is empty unless it was written. They may turn out not to be temporary.
    pub tables: Vec<(String, String)>,
    /// Or why it is refused even if they are.
    pub action: Result<Action>,
}

#[derive(Clone, Debug)]
pub enum Action {
    Create(Box<Creation>),
    Insert(Insertion),
    /// Its rows are to be [`STAGED`].
    Copy(Insertion, CopyFormat),
    Edit(Box<Edit>),
    Truncate {
        restarts: bool,
    },
    Drop {
        if_exists: bool,
    },
    /// Only a unique one has an effect.
    Index {
        /// Empty unless it was written.
        name: String,
        if_not_exists: bool,
        columns: Vec<String>,
        included: Vec<String>,
        is_unique: bool,
    },
    Analyze,
}

impl Change {
    /// `None` if the statement cannot be about a temporary table.
    pub(crate) fn of(statement: &Ast, text: &str, version: Version) -> Option<Change> {
        let one = |table: &Option<pb::RangeVar>| Some(vec![name_of(table.as_ref()?)?]);
        let all = |nodes: &[AstNode]| nodes.iter().map(name_in).collect::<Option<Vec<_>>>();
        let (command, tables, action) = match statement {
            Ast::InsertStmt(it) => {
                ("INSERT", one(&it.relation)?, Insertion::of(it).map(Action::Insert))
            }
            Ast::UpdateStmt(it) => ("UPDATE", one(&it.relation)?, Edit::of_update(it)),
            Ast::DeleteStmt(it) => ("DELETE", one(&it.relation)?, Edit::of_delete(it)),
            Ast::CopyStmt(it) if it.is_from => ("COPY FROM", one(&it.relation)?, copy(it, version)),
            Ast::TruncateStmt(it) => (
                "TRUNCATE TABLE",
                all(&it.relations)?,
                Ok(Action::Truncate { restarts: it.restart_seqs }),
            ),
            Ast::DropStmt(it) if it.remove_type() == pb::ObjectType::ObjectTable => {
                ("DROP TABLE", all(&it.objects)?, Ok(Action::Drop { if_exists: it.missing_ok }))
            }
            Ast::IndexStmt(it) => ("CREATE INDEX", one(&it.relation)?, index(it)),
            Ast::VacuumStmt(it) if !it.is_vacuumcmd && !it.rels.is_empty() => {
                ("ANALYZE", all(&it.rels)?, Ok(Action::Analyze))
            }
            _ => return Creation::of(statement, text),
        };
        Some(Change { command, tables, action })
    }
}

fn name_of(table: &pb::RangeVar) -> Option<(String, String)> {
    table.catalogname.is_empty().then(|| (table.schemaname.clone(), table.relname.clone()))
}

fn name_in(node: &AstNode) -> Option<(String, String)> {
    match node.node.as_ref()? {
        Ast::RangeVar(table) => name_of(table),
        Ast::VacuumRelation(it) => name_of(it.relation.as_ref()?),
        Ast::List(path) => match names(&path.items)[..] {
            [name] => Some((String::new(), name.to_owned())),
            [schema, name] => Some((schema.to_owned(), name.to_owned())),
            _ => None,
        },
        _ => None,
    }
}

fn owned_names(nodes: &[AstNode]) -> Vec<String> {
    names(nodes).into_iter().map(str::to_owned).collect()
}

fn refuse_if(is_refused: bool, construct: &str) -> Result<()> {
    match is_refused {
        true => Err(Error::unsupported(format!("{construct}, for a temporary table,"))),
        false => Ok(()),
    }
}

fn copy(copy: &pb::CopyStmt, version: Version) -> Result<Action> {
    refuse_if(!copy.filename.is_empty(), "COPY from anything but STDIN")?;
    refuse_if(copy.where_clause.is_some(), "COPY with WHERE")?;
    let format = CopyFormat::new(&options(&copy.options)?, version)?;
    Ok(Action::Copy(Insertion::of_staged(owned_names(&copy.attlist)), format))
}

fn index(index: &pb::IndexStmt) -> Result<Action> {
    let column = |node| {
        let Ast::IndexElem(key) = ast(node)? else { return Err(incomplete()) };
        let is_plain = key.expr.is_none() && key.collation.is_empty() && key.opclass.is_empty();
        refuse_if(
            !is_plain || index.where_clause.is_some() || index.nulls_not_distinct,
            "such an index",
        )?;
        Ok(key.name.clone())
    };
    let columns = index.index_params.iter().map(column).collect::<Result<_>>()?;
    let included = index.index_including_params.iter().map(column).collect::<Result<_>>()?;
    let (name, if_not_exists) = (index.idxname.clone(), index.if_not_exists);
    Ok(Action::Index { name, if_not_exists, columns, included, is_unique: index.unique })
}

fn query_of(select: pb::SelectStmt) -> Query {
    let (op, limit_option) = (pb::SetOperation::SetopNone.into(), pb::LimitOption::Default.into());
    Query::new(pb::SelectStmt { op, limit_option, ..select })
}

fn word(word: &str) -> AstNode {
    crate::statement::node(Ast::String(pb::String { sval: word.to_owned() }))
}

fn null() -> AstNode {
    crate::statement::node(Ast::AConst(pb::AConst { isnull: true, ..Default::default() }))
}

//! Splits text into statements, and tells queries from those that only concern the session.

use pg_query::NodeEnum as Ast;
use pg_query::protobuf::{self as pb, Node as AstNode, Token};
use types::{Error, PgType, Result, SqlState};

use crate::bind::{
    ast, builtin_name, child, incomplete, names, node_name, read_only, select_statement, type_name,
};
use crate::{Change, CopyFormat, Field, Query, parser};

#[derive(Clone, Debug)]
pub enum Statement {
    Query(Query),
    /// No value means the default. The items of a list are joined with commas.
    Set {
        name: String,
        value: Option<String>,
        local: bool,
    },
    /// A `SELECT` without `FROM` that ends in calls of `set_config`. `arguments` is one row: the columns
    /// before those, and then three values for each call.
    SetConfig {
        calls: Vec<Field>,
        arguments: Query,
    },
    /// There is nothing to stop listening to, but connection pools send it.
    Unlisten,
    ResetAll,
    Show(String),
    /// `SET TRANSACTION` or `SET SESSION CHARACTERISTICS`, as settings with their values.
    SetModes {
        modes: Vec<(String, String)>,
        local: bool,
    },
    /// With the same. `START TRANSACTION` has a tag of its own.
    Begin {
        modes: Vec<(String, String)>,
        tag: &'static str,
    },
    /// `COMMIT` or `ROLLBACK`.
    End {
        commit: bool,
        chain: bool,
    },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    Declare {
        name: String,
        query: Query,
        binary: bool,
        hold: bool,
    },
    /// No count means all. `discard` is `MOVE`.
    Fetch {
        name: String,
        count: Option<u64>,
        discard: bool,
    },
    /// No name means all, here and in `Deallocate`.
    Close(Option<String>),
    Prepare {
        name: String,
        types: Vec<u32>,
        query: Query,
    },
    /// The arguments are a query of one row.
    Execute {
        name: String,
        arguments: Query,
    },
    Deallocate(Option<String>),
    DiscardAll,
    DiscardTemporary,
    Change(Box<Change>),
    Explain {
        query: Query,
        options: ExplainOptions,
    },
    /// `COPY ... TO STDOUT`. If it names a table, the query only describes it: the columns are for
    /// [`CopiedTable::query`] to choose.
    Copy {
        query: Query,
        table: Option<Box<CopiedTable>>,
        format: CopyFormat,
    },
}

#[derive(Clone, Copy, Debug)]
pub struct ExplainOptions {
    pub analyze: bool,
    pub is_json: bool,
}

/// The bits of `DeclareCursorStmt::options`.
const CURSOR_BINARY: i32 = 0x1;
const CURSOR_HOLD: i32 = 0x20;

/// Takes only the spellings that every version has.
pub fn parse(text: &str) -> Result<Vec<Statement>> {
    parse_as(text, types::Version::V15)
}

pub fn parse_as(text: &str, version: types::Version) -> Result<Vec<Statement>> {
    let one = |raw: pb::RawStmt| {
        let rest = text.get(raw.stmt_location as usize..);
        let own = rest
            .and_then(|it| if raw.stmt_len > 0 { it.get(..raw.stmt_len as usize) } else { rest });
        statement(*raw.stmt.ok_or_else(incomplete)?, own.ok_or_else(incomplete)?, version)
    };
    parser::parse(text, version)?.into_iter().map(one).collect()
}

fn query(node: &Option<Box<AstNode>>, text: Option<&str>) -> Result<Query> {
    Ok(Query::written(select_statement(child(node)?)?.clone(), text))
}

fn statement(node: AstNode, text: &str, version: types::Version) -> Result<Statement> {
    let named = |name: &String| Some(name.clone()).filter(|name| !name.is_empty());
    if let Some(change) = Change::of(ast(&node)?, text, version) {
        return Ok(Statement::Change(change.into()));
    }
    if let Some(Ast::SelectStmt(select)) = node.node {
        return Ok(set_config(&select)
            .unwrap_or_else(|| Statement::Query(Query::written(*select, Some(text)))));
    }
    Ok(match ast(&node)? {
        Ast::VariableSetStmt(set) => set_statement(set)?,
        Ast::VariableShowStmt(show) => Statement::Show(show.name.clone()),
        Ast::TransactionStmt(transaction) => transaction_statement(transaction)?,
        Ast::DeclareCursorStmt(cursor) => Statement::Declare {
            name: cursor.portalname.clone(),
            query: query(&cursor.query, parser::after(text, Token::For))?,
            binary: cursor.options & CURSOR_BINARY != 0,
            hold: cursor.options & CURSOR_HOLD != 0,
        },
        Ast::FetchStmt(fetch)
            if fetch.direction() == pb::FetchDirection::FetchForward && fetch.how_many > 0 =>
        {
            Statement::Fetch {
                name: fetch.portalname.clone(),
                count: (fetch.how_many != i64::MAX).then_some(fetch.how_many.cast_unsigned()),
                discard: fetch.ismove,
            }
        }
        Ast::FetchStmt(_) => return Err(Error::unsupported("moving a cursor other than forward")),
        Ast::ClosePortalStmt(close) => Statement::Close(named(&close.portalname)),
        Ast::PrepareStmt(prepare) => {
            let types = prepare.argtypes.iter().map(|node| match ast(node)? {
                Ast::TypeName(name) => Ok(type_name::builtin_type(name)?.oid()),
                _ => Err(incomplete()),
            });
            Statement::Prepare {
                name: prepare.name.clone(),
                types: types.collect::<Result<_>>()?,
                query: query(&prepare.query, parser::after(text, Token::As))?
                    .with_declared(&prepare.argtypes),
            }
        }
        Ast::ExecuteStmt(execute) => Statement::Execute {
            name: execute.name.clone(),
            arguments: select(execute.params.clone(), vec![]),
        },
        Ast::DeallocateStmt(deallocate) => Statement::Deallocate(named(&deallocate.name)),
        Ast::DiscardStmt(discard) if discard.target() == pb::DiscardMode::DiscardAll => {
            Statement::DiscardAll
        }
        Ast::DiscardStmt(discard) if discard.target() == pb::DiscardMode::DiscardTemp => {
            Statement::DiscardTemporary
        }
        Ast::ExplainStmt(explain) => {
            let options = options(&explain.options)?;
            let last = |name| options.iter().rfind(|it| it.0 == name).map(|it| it.1.as_str());
            let is_json = match last("format") {
                None | Some("text") => false,
                Some("json") => true,
                _ => return Err(Error::unsupported("EXPLAIN in a format other than text or JSON")),
            };
            let options = ExplainOptions { analyze: last("analyze").is_some_and(is_on), is_json };
            Statement::Explain { query: query(&explain.query, None)?, options }
        }
        Ast::UnlistenStmt(_) => Statement::Unlisten,
        Ast::CopyStmt(copy) => copy_statement(copy, text, version)?,
        other @ (Ast::DiscardStmt(_)
        | Ast::ListenStmt(_)
        | Ast::DoStmt(_)
        | Ast::CallStmt(_)
        | Ast::LockStmt(_)) => {
            return Err(Error::unsupported(node_name(other).trim_end_matches(" STMT")));
        }
        other => return Err(read_only(&node_name(other))),
    })
}

pub fn node(ast: Ast) -> AstNode {
    AstNode { node: Some(ast) }
}

pub fn target(value: AstNode) -> AstNode {
    node(Ast::ResTarget(Box::new(pb::ResTarget {
        val: Some(Box::new(value)),
        ..Default::default()
    })))
}

fn select(values: Vec<AstNode>, from_clause: Vec<AstNode>) -> Query {
    Query::new(pb::SelectStmt {
        target_list: values.into_iter().map(target).collect(),
        from_clause,
        op: pb::SetOperation::SetopNone.into(),
        limit_option: pb::LimitOption::Default.into(),
        ..Default::default()
    })
}

fn copy_statement(copy: &pb::CopyStmt, text: &str, version: types::Version) -> Result<Statement> {
    if !copy.filename.is_empty() {
        return Err(Error::unsupported("COPY to anything but STDOUT"));
    }
    let table = copy.relation.as_ref().map(|table| {
        let listed = names(&copy.attlist).into_iter().map(str::to_owned).collect();
        Box::new(CopiedTable { table: pb::RangeVar { inh: false, ..table.clone() }, listed })
    });
    let query = match &table {
        None => query(&copy.query, parser::bracketed(text))?,
        Some(table) if copy.attlist.is_empty() => table.select([node(Ast::AStar(pb::AStar {}))]),
        Some(table) => table.select(copy.attlist.clone()),
    };
    Ok(Statement::Copy {
        query,
        table,
        format: CopyFormat::new(&options(&copy.options)?, version)?,
    })
}

#[derive(Clone, Debug)]
pub struct CopiedTable {
    table: pb::RangeVar,
    listed: Vec<String>,
}

impl CopiedTable {
    /// Its schema, which is empty unless it was written, and its name.
    pub fn name(&self) -> (&str, &str) {
        (&self.table.schemaname, &self.table.relname)
    }

    /// Whether it names one of PostgreSQL's own views, unless a user's table hides that.
    pub fn is_system_view(&self) -> bool {
        let (schema, name) = self.name();
        crate::bind::system_names::is_view(
            if schema.is_empty() { "pg_catalog" } else { schema },
            name,
        )
    }

    /// A query that finds the table, and reads none of its columns.
    pub fn probe(&self) -> Query {
        self.select([])
    }

    /// What to copy from a table with these columns. Generated ones are left out, so that the rows
    /// can be loaded again.
    pub fn query(&self, columns: &[String], generated: &[String]) -> Result<Query> {
        for (place, name) in self.listed.iter().enumerate() {
            let (code, problem) = match () {
                _ if !columns.contains(name) => (SqlState::UNDEFINED_COLUMN, "does not exist"),
                _ if generated.contains(name) => {
                    (SqlState::INVALID_COLUMN_REFERENCE, "is a generated column")
                }
                _ if self.listed[..place].contains(name) => {
                    (SqlState::DUPLICATE_COLUMN, "specified more than once")
                }
                _ => continue,
            };
            return Err(code.error(format!("column \"{name}\" {problem}")));
        }
        let wanted = if self.listed.is_empty() { columns } else { &self.listed };
        let copied = wanted.iter().filter(|name| !generated.contains(name));
        Ok(self.select(copied.map(|name| node(Ast::String(pb::String { sval: name.clone() })))))
    }

    fn select(&self, names: impl IntoIterator<Item = AstNode>) -> Query {
        let column = |name| node(Ast::ColumnRef(pb::ColumnRef { fields: vec![name], location: 0 }));
        select(
            names.into_iter().map(column).collect(),
            vec![node(Ast::RangeVar(self.table.clone()))],
        )
    }
}

fn set_statement(set: &pb::VariableSetStmt) -> Result<Statement> {
    use pb::VariableSetKind::*;
    let value = match set.kind() {
        VarResetAll => return Ok(Statement::ResetAll),
        VarSetDefault | VarReset => None,
        VarSetValue if set.name == "search_path" => {
            let schemas = set.args.iter().map(|arg| Ok(quote_name(&text_of(arg)?)));
            Some(schemas.collect::<Result<Vec<_>>>()?.join(", "))
        }
        VarSetValue => Some(set.args.iter().map(text_of).collect::<Result<Vec<_>>>()?.join(", ")),
        VarSetMulti if set.name != "TRANSACTION SNAPSHOT" => {
            let is_of_one = set.name == "TRANSACTION";
            let modes = modes(&set.args, if is_of_one { "" } else { "default_" })?;
            return Ok(Statement::SetModes { modes, local: is_of_one || set.is_local });
        }
        _ => return Err(Error::unsupported(format!("this form of SET {}", set.name))),
    };
    Ok(Statement::Set { name: set.name.clone(), value, local: set.is_local })
}

/// A transaction's modes as settings, whose names get this prefix.
fn modes(nodes: &[AstNode], prefix: &str) -> Result<Vec<(String, String)>> {
    Ok(options(nodes)?
        .into_iter()
        .map(|(name, value)| (format!("{prefix}{name}"), value))
        .collect())
}

/// Anywhere else the call is refused, since it would change the statement that it is part of.
fn set_config(tree: &pb::SelectStmt) -> Option<Statement> {
    fn as_call(target: &AstNode) -> Option<(&str, &pb::FuncCall)> {
        let Ast::ResTarget(target) = ast(target).ok()? else { return None };
        let Ast::FuncCall(call) = ast(target.val.as_ref()?).ok()? else { return None };
        let is_plain = call.args.len() == 3 && call.over.is_none() && call.agg_filter.is_none();
        let name = if target.name.is_empty() { "set_config" } else { &target.name };
        (is_plain && builtin_name(&call.funcname).ok()? == "set_config").then_some((name, call))
    }
    let (before, targets) =
        tree.target_list.split_at(tree.target_list.iter().position(|it| as_call(it).is_some())?);
    let (mut calls, mut target_list) = (vec![], before.to_vec());
    let mut may_be_users = false;
    for (name, call) in targets.iter().map(as_call).collect::<Option<Vec<_>>>()? {
        // All arguments are computed before the first call, so none may depend on a setting.
        if !calls.is_empty() && !call.args.iter().all(is_given) {
            return None;
        }
        may_be_users |= call.funcname.len() == 1;
        calls.push(Field {
            name: name.to_owned(),
            ty: PgType::Text,
            in_binary: None,
            untold: None,
        });
        target_list.extend(call.args.iter().zip(["text", "text", "bool"]).map(cast).map(target));
    }
    let bare =
        pb::SelectStmt { op: tree.op, limit_option: tree.limit_option, ..Default::default() };
    let is_bare = pb::SelectStmt { target_list: vec![], ..tree.clone() } == bare;
    let arguments = Query::new(pb::SelectStmt { target_list, ..bare });
    let arguments = arguments.for_set_config(may_be_users);
    is_bare.then_some(Statement::SetConfig { calls, arguments })
}

/// A literal or a parameter, at most cast to a type that no setting bears on.
fn is_given(value: &AstNode) -> bool {
    match &value.node {
        Some(Ast::TypeCast(cast)) => {
            let ty = cast.type_name.as_ref().and_then(|ty| names(&ty.names).pop());
            matches!(ty, Some("text" | "varchar" | "bool" | "int4" | "int8" | "uuid"))
                && cast.arg.as_deref().is_some_and(is_given)
        }
        other => matches!(other, Some(Ast::AConst(_) | Ast::ParamRef(_))),
    }
}

fn cast((value, ty): (&AstNode, &str)) -> AstNode {
    let names = ["pg_catalog", ty].map(|name| node(Ast::String(pb::String { sval: name.into() })));
    let type_name = Some(pb::TypeName { names: names.into(), typemod: -1, ..Default::default() });
    node(Ast::TypeCast(Box::new(pb::TypeCast {
        arg: Some(value.clone().into()),
        type_name,
        location: 0,
    })))
}

fn quote_name(name: &str) -> String {
    let is_plain = name.starts_with(|c: char| c.is_ascii_lowercase() || c == '_')
        && name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_');
    if is_plain { name.to_owned() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}

fn transaction_statement(transaction: &pb::TransactionStmt) -> Result<Statement> {
    use pb::TransactionStmtKind::*;
    let (name, chain) = (transaction.savepoint_name.clone(), transaction.chain);
    let modes = modes(&transaction.options, "")?;
    Ok(match transaction.kind() {
        TransStmtBegin => Statement::Begin { modes, tag: "BEGIN" },
        TransStmtStart => Statement::Begin { modes, tag: "START TRANSACTION" },
        TransStmtCommit => Statement::End { commit: true, chain },
        TransStmtRollback => Statement::End { commit: false, chain },
        TransStmtSavepoint => Statement::Savepoint(name),
        TransStmtRelease => Statement::Release(name),
        TransStmtRollbackTo => Statement::RollbackTo(name),
        _ => return Err(read_only("a two-phase commit")),
    })
}

fn text_of(node: &AstNode) -> Result<String> {
    use pb::a_const::Val;
    Ok(match ast(node)? {
        Ast::String(text) | Ast::AConst(pb::AConst { val: Some(Val::Sval(text)), .. }) => {
            text.sval.clone()
        }
        Ast::Integer(number) | Ast::AConst(pb::AConst { val: Some(Val::Ival(number)), .. }) => {
            number.ival.to_string()
        }
        Ast::Float(number) | Ast::AConst(pb::AConst { val: Some(Val::Fval(number)), .. }) => {
            number.fval.clone()
        }
        Ast::Boolean(truth) => truth.boolval.to_string(),
        Ast::AStar(_) => "*".to_owned(),
        other => return Err(Error::unsupported(format!("{} as a setting", node_name(other)))),
    })
}

pub fn options(nodes: &[AstNode]) -> Result<Vec<(&str, String)>> {
    let option = |node| match ast(node)? {
        Ast::DefElem(option) => Ok((
            option.defname.as_str(),
            option.arg.as_deref().map_or(Ok("true".to_owned()), text_of)?,
        )),
        _ => Err(incomplete()),
    };
    nodes.iter().map(option).collect()
}

fn is_on(value: &str) -> bool {
    ["true", "on", "1"].iter().any(|on| on.eq_ignore_ascii_case(value))
}

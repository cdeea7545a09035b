//! A view's query as SQL again.
//!
//! PostgreSQL keeps only the analysed query, in which every name has become an oid. The SQL made here
//! is for a parser and not for people: all that is in a `FROM` clause gets a new name that nothing
//! else has, every table has its schema, and every cast is written out. So it means the same under
//! any `search_path`, and after any renaming.

mod expression;
mod query;
mod tree;

use std::cell::Cell;

use crate::relation::Oid;
use tree::{Node, Tree};

pub const OWN_TABLE: &str = "own table";

/// A query's `commandType`.
const SELECT: &str = "1";

/// A part of the query that cannot be written as SQL here.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unsupported(pub String);

impl Unsupported {
    pub fn too_large() -> Unsupported {
        unsupported("a definition that is too large, by itself or with its owner's others")
    }
}

type Result<T = String> = std::result::Result<T, Unsupported>;

/// Looks things up in the view's database. All that it returns is quoted as SQL needs it.
pub trait Names {
    fn relation(&self, relation: Oid) -> Result;
    fn column(&self, relation: Oid, number: i16) -> Result;
    /// Of a composite type.
    fn field(&self, type_oid: Oid, number: i16) -> Result;
    /// Of the fields that a composite type, or a domain over one, has now. `None` for any other type.
    fn field_numbers(&self, type_oid: Oid) -> Option<Vec<i16>>;
    fn function(&self, function: Oid) -> Result;
    /// Of one that is called by its name, which may be a user's.
    fn called_function(&self, function: Oid) -> Result {
        self.function(function)
    }
    fn operator(&self, operator: Oid) -> Result;
    fn collation(&self, collation: Oid) -> Result;
    /// `None` for a pseudo-type such as `anyarray`, to which nothing need be cast.
    fn type_name(&self, type_oid: Oid, modifier: i32) -> Result<Option<String>>;
    /// The text of a value, given as it is in a tuple but with no length word. Not quoted.
    fn print(&self, type_oid: Oid, contents: &[u8]) -> Result;
}

/// `action` is the `ev_action` of the view's rule, and `columns` the names for its results.
/// `bytes_max` is for the texts of all its expressions, those inside others too.
pub fn to_sql(action: &str, columns: &[&str], names: &dyn Names, bytes_max: usize) -> Result {
    let tree = Tree::parse(action)?;
    let [query] = tree.items() else { return Err(unsupported("a rule with several queries")) };
    let columns: Vec<_> = columns.iter().map(|name| quote_name(name)).collect();
    Scope::outermost(names, query.node()?, &Effort::new(bytes_max)).query(&columns)
}

/// A domain's `conbin`, as a condition on `VALUE`.
pub fn check_to_sql(check: &str, names: &dyn Names, bytes_max: usize) -> Result {
    let tree = Tree::parse(check)?;
    Scope::outermost(names, tree.node()?, &Effort::new(bytes_max)).expression(&tree)
}

/// A function's `prosqlbody`, if that is one query.
pub fn body_to_sql(body: &str, names: &dyn Names, bytes_max: usize) -> Result {
    let tree = Tree::parse(body)?;
    let query = match tree.items().first().map(Tree::items) {
        _ if let Ok(only) = tree.node() => only,
        Some([only]) => only.node()?,
        _ => return Err(unsupported("a function of several statements")),
    };
    if query.word("commandType") != SELECT || query.is("hasModifyingCTE") {
        return Err(unsupported("a function that writes"));
    }
    Scope::outermost(names, query, &Effort::new(bytes_max)).query(&[])
}

/// A function's `proargdefaults`, with commas between them.
pub fn defaults_to_sql(list: &str, names: &dyn Names, bytes_max: usize) -> Result {
    let (tree, effort) = (Tree::parse(list)?, Effort::new(bytes_max));
    joined(tree.items(), ", ", |it| Scope::outermost(names, it.node()?, &effort).expression(it))
}

/// A generated column's `adbin` or a policy's `polqual`, as an expression of its table's columns.
/// Its subqueries call that table [`OWN_TABLE`].
///
/// A generated column's value must still be assigned to the column, which checks a text's length.
/// An error has the tree's checksum, so that a change shows even where there is no SQL to compare.
pub fn row_expression_to_sql(
    text: &str,
    table: Oid,
    names: &dyn Names,
    bytes_max: usize,
) -> Result {
    let write = || {
        let (tree, effort) = (Tree::parse(text)?, Effort::new(bytes_max));
        let scope = Scope { table: Some(table), ..Scope::outermost(names, tree.node()?, &effort) };
        scope.expression(expression::before_assignment(&tree))
    };
    write().map_err(|why| match why == Unsupported::too_large() {
        true => why,
        false => Unsupported(format!("{why} (expression {:08x})", crc32c::crc32c(text.as_bytes()))),
    })
}

pub fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// One query, and those around it.
#[derive(Clone, Copy)]
struct Scope<'a> {
    names: &'a dyn Names,
    query: &'a Node,
    /// Where there is no query, the table whose columns are named.
    table: Option<Oid>,
    outer: Option<&'a Scope<'a>>,
    depth: usize,
    effort: &'a Cell<Effort>,
}

/// A column of a join or a key of a window is written out wherever it is used. So the text is not
/// bounded by the tree, and a tree that refers to itself has no end.
#[derive(Clone, Copy)]
struct Effort {
    open_expressions: usize,
    bytes_left: usize,
}

impl Effort {
    fn new(bytes_left: usize) -> Cell<Effort> {
        Effort { open_expressions: 0, bytes_left }.into()
    }
}

impl<'a> Scope<'a> {
    fn outermost(names: &'a dyn Names, query: &'a Node, effort: &'a Cell<Effort>) -> Scope<'a> {
        Scope { names, query, table: None, outer: None, depth: 0, effort }
    }

    fn expression(&self, tree: &Tree) -> Result {
        let Effort { open_expressions, bytes_left } = self.effort.get();
        if open_expressions > tree::DEPTH_MAX || bytes_left == 0 {
            return Err(Unsupported::too_large());
        }
        self.effort.set(Effort { open_expressions: open_expressions + 1, bytes_left });
        let text = self.node(tree.node()?);
        let bytes = text.as_ref().map_or(0, String::len);
        let bytes_left = self.effort.get().bytes_left.saturating_sub(bytes);
        self.effort.set(Effort { open_expressions, bytes_left });
        text
    }
}

fn unsupported(what: &str) -> Unsupported {
    Unsupported(what.to_owned())
}

fn joined<T>(
    items: impl IntoIterator<Item = T>,
    separator: &str,
    write: impl FnMut(T) -> Result,
) -> Result {
    Ok(items.into_iter().map(write).collect::<Result<Vec<_>>>()?.join(separator))
}

/// The keyword and the text, or nothing if there is no text.
fn clause(keyword: &str, text: String) -> String {
    if text.is_empty() { text } else { format!(" {keyword} {text}") }
}

/// The name of an enumeration's member, given all names in PostgreSQL's order.
fn member<'a>(node: &Node, field: &str, names: &[&'a str]) -> Result<&'a str> {
    let name = names.get(node.number::<usize>(field)?).filter(|name| **name != "?");
    name.copied().ok_or_else(|| node.unsupported())
}

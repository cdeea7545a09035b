//! Writes a query's clauses.

use std::collections::HashSet;

use super::tree::{Node, Tree, malformed};
use super::{Result, Scope, clause, joined, member, quote_name, unsupported};

// The kinds of entries in a query's range table.
const RELATION: u8 = 0;
const SUBQUERY: u8 = 1;
const JOIN: u8 = 2;
const FUNCTION: u8 = 3;
const VALUES: u8 = 5;
const COMMON_TABLE: u8 = 6;
/// In 18, what is grouped by is read through an entry of this kind.
const GROUP: u8 = 9;

const WITH_TIES: u8 = 1;

/// Where the kinds of expression that can stand in `FROM` have their type.
const RESULT_TYPES: [&str; 6] =
    ["funcresulttype", "resulttype", "consttype", "coalescetype", "minmaxtype", "type"];

/// In a window's frame options.
const HAS_FRAME: u32 = 0x1;
const FRAME_UNITS: [(u32, &str); 3] = [(0x2, "RANGE"), (0x4, "ROWS"), (0x8, "GROUPS")];
/// For the start. The end has the next bit.
const FRAME_BOUNDS: [(u32, &str); 5] = [
    (0x20, "UNBOUNDED PRECEDING"),
    (0x80, "UNBOUNDED FOLLOWING"),
    (0x200, "CURRENT ROW"),
    (0x800, " PRECEDING"),
    (0x2000, " FOLLOWING"),
];
const FRAME_EXCLUSIONS: [(u32, &str); 3] =
    [(0x8000, " EXCLUDE CURRENT ROW"), (0x1_0000, " EXCLUDE GROUP"), (0x2_0000, " EXCLUDE TIES")];

impl Scope<'_> {
    /// Results beyond `columns` are named by their numbers.
    pub(super) fn query(&self, columns: &[String]) -> Result {
        let query = self.query;
        if query.has("rowMarks") {
            return Err(unsupported("FOR UPDATE and FOR SHARE"));
        }
        let with = joined(query.nodes("cteList")?, ", ", |table| self.common_table(table))?;
        let with = clause(if query.is("hasRecursive") { "WITH RECURSIVE" } else { "WITH" }, with);
        let body = match query.get("setOperations") {
            Tree::Nothing => self.select(columns)?,
            operation => self.set_operation(operation.node()?, columns)?,
        };
        let by_position = |target: &Node| match target.is("resjunk") {
            true => self.key(target),
            false => Ok(target.word("resno").to_owned()),
        };
        let order =
            self.order(query.nodes("sortClause")?, query.list("targetList"), by_position)?;
        let offset = clause("OFFSET", self.optional(query.get("limitOffset"))?);
        let limit = match (self.optional(query.get("limitCount"))?, query.number("limitOption")?) {
            (count, WITH_TIES) => format!(" FETCH FIRST ({count}) ROWS WITH TIES"),
            (count, _) => clause("LIMIT", count),
        };
        Ok(format!("{with} {body}{order}{offset}{limit}").trim_start().to_owned())
    }

    pub(super) fn subquery(&self, query: &Tree, columns: &[String]) -> Result {
        let inner =
            Scope { query: query.node()?, outer: Some(self), depth: self.depth + 1, ..*self };
        Ok(format!("({})", inner.query(columns)?))
    }

    fn common_table(&self, table: &Node) -> Result {
        if table.has("search_clause") || table.has("cycle_clause") {
            return Err(unsupported("SEARCH and CYCLE"));
        }
        let query = self.subquery(table.get("ctequery"), &[])?;
        Ok(format!("{} AS {query}", quote_name(table.word("ctename"))))
    }

    fn set_operation(&self, node: &Node, columns: &[String]) -> Result {
        if node.kind == "RANGETBLREF" {
            return self.subquery(self.entry(node.number("rtindex")?)?.get("subquery"), columns);
        }
        let side = |field| match node.get(field).node()? {
            leaf if leaf.kind == "RANGETBLREF" => self.set_operation(leaf, columns),
            inner => Ok(format!("({})", self.set_operation(inner, columns)?)),
        };
        let operation = member(node, "op", &["?", "UNION", "INTERSECT", "EXCEPT"])?;
        let all = if node.is("all") { " ALL" } else { "" };
        Ok(format!("{} {operation}{all} {}", side("larg")?, side("rarg")?))
    }

    fn select(&self, columns: &[String]) -> Result {
        let (query, from) = (self.query, self.query.get("jointree").node()?);
        let distinct = match (query.is("hasDistinctOn"), query.has("distinctClause")) {
            (true, _) => format!("DISTINCT ON ({}) ", self.keys(query.nodes("distinctClause")?)?),
            (false, true) => "DISTINCT ".to_owned(),
            (false, false) => String::new(),
        };
        let results = query.nodes("targetList")?.into_iter().filter(|it| !it.is("resjunk"));
        let results = joined(results.enumerate(), ", ", |(index, target)| {
            let name = columns.get(index).cloned().unwrap_or_else(|| numbered(index + 1));
            Ok(format!("{} AS {name}", self.expression(target.get("expr"))?))
        })?;
        let grouping = match query.has("groupingSets") {
            true => self.grouping_sets()?,
            false => self.keys(query.nodes("groupClause")?)?,
        };
        Ok([
            format!("SELECT {distinct}{results}"),
            clause("FROM", joined(from.nodes("fromlist")?, ", ", |item| self.source(item))?),
            clause("WHERE", self.optional(from.get("quals"))?),
            clause(
                if query.is("groupDistinct") { "GROUP BY DISTINCT" } else { "GROUP BY" },
                grouping,
            ),
            clause("HAVING", self.optional(query.get("havingQual"))?),
        ]
        .concat())
    }

    /// An item of a `FROM` clause. `USING` has become a condition, and its columns expressions.
    fn source(&self, item: &Node) -> Result {
        if item.kind == "JOINEXPR" {
            let side = |field| self.source(item.get(field).node()?);
            let kind = member(item, "jointype", &["INNER", "LEFT", "FULL", "RIGHT"])?;
            let on =
                if item.has("quals") { self.expression(item.get("quals"))? } else { "true".into() };
            return Ok(format!("({} {kind} JOIN {} ON {on})", side("larg")?, side("rarg")?));
        }
        let index = item.number("rtindex")?;
        let entry = self.entry(index)?;
        let width = entry.get("eref").node()?.list("colnames").len();
        let columns = || joined(1..=width, ", ", |number| Ok(numbered(number)));
        let (source, columns) = match entry.number("rtekind")? {
            RELATION if entry.has("tablesample") => return Err(unsupported("TABLESAMPLE")),
            RELATION => {
                let only = if entry.is("inh") { "" } else { "ONLY " };
                (format!("{only}{}", self.names.relation(entry.number("relid")?)?), None)
            }
            SUBQUERY => (self.subquery(entry.get("subquery"), &[])?, None),
            COMMON_TABLE => (quote_name(entry.word("ctename")), None),
            FUNCTION => {
                let (call, fields) = self.table_function(entry)?;
                (call, Some(fields.map_or_else(columns, Ok)?))
            }
            VALUES => {
                let row = |row: &Tree| Ok(format!("({})", self.expressions(row.items())?));
                (
                    format!("(VALUES {})", joined(entry.list("values_lists"), ", ", row)?),
                    Some(columns()?),
                )
            }
            _ => return Err(entry.unsupported()),
        };
        let lateral = if entry.is("lateral") { "LATERAL " } else { "" };
        let columns = columns.map(|columns| format!(" ({columns})")).unwrap_or_default();
        Ok(format!("{lateral}{source} AS {}{columns}", self.alias(index)))
    }

    /// The call, and the names of its columns if they are a composite type's fields. Those keep the
    /// numbers that they had when the view was made, whatever has been dropped or added since.
    fn table_function(&self, entry: &Node) -> Result<(String, Option<String>)> {
        let function = match entry.nodes("functions")?[..] {
            [function] if !function.has("funccolnames") => function,
            _ => return Err(unsupported("ROWS FROM and column definition lists")),
        };
        let (call, width) = (function.get("funcexpr"), function.number::<i16>("funccolcount")?);
        let result = call.node()?;
        let mut types = RESULT_TYPES.iter().filter_map(|field| result.number(field).ok());
        let numbers = self.names.field_numbers(types.next().ok_or_else(|| result.unsupported())?);
        let ordinality =
            entry.is("funcordinality").then(|| numbered(usize::from(width.unsigned_abs()) + 1));
        let call = self.expression(call)? + ordinality.as_ref().map_or("", |_| " WITH ORDINALITY");
        let name = |number: i16| match number <= width {
            true => numbered(number as usize),
            false => format!("added{number}"),
        };
        let names = numbers.map(|all| Vec::from_iter(all.into_iter().map(name).chain(ordinality)));
        Ok((call, names.map(|names| names.join(", "))))
    }

    /// A column of something in this query's `FROM` clause, or in that of one around it.
    pub(super) fn variable(&self, variable: &Node) -> Result {
        let mut scopes = std::iter::successors(Some(self), |scope| scope.outer);
        let scope = scopes.nth(variable.number("varlevelsup")?).ok_or_else(malformed)?;
        let (index, number) = (variable.number("varno")?, variable.number::<i16>("varattno")?);
        let Ok(place @ 1..) = usize::try_from(number) else {
            return Err(unsupported("a whole row or a system column"));
        };
        if let (Some(table), None) = (scope.table, scope.outer) {
            let own = self.outer.map(|_| quote_name(super::OWN_TABLE) + ".");
            return Ok(own.unwrap_or_default() + &self.names.column(table, number)?);
        }
        let entry = scope.entry(index)?;
        let column = match entry.number("rtekind")? {
            RELATION => self.names.column(entry.number("relid")?, number)?,
            kind @ (JOIN | GROUP) => {
                let meanings =
                    entry.list(if kind == JOIN { "joinaliasvars" } else { "groupexprs" });
                return scope.expression(meanings.get(place - 1).ok_or_else(malformed)?);
            }
            _ => numbered(place),
        };
        Ok(format!("{}.{column}", scope.alias(index)))
    }

    fn grouping_sets(&self) -> Result {
        // Two keys with one text would be taken for one key, and be null together.
        let mut keys = HashSet::new();
        for key in self.query.nodes("groupClause")? {
            if !keys.insert(self.keys(vec![key])?) {
                return Err(unsupported("selecting a key of grouping sets twice"));
            }
        }
        joined(self.query.nodes("groupingSets")?, ", ", |set| self.grouping_set(set))
    }

    fn grouping_set(&self, set: &Node) -> Result {
        let kind = member(set, "kind", &["", "", "ROLLUP ", "CUBE ", "GROUPING SETS "])?;
        let members = joined(set.list("content"), ", ", |member| match member {
            Tree::Node(inner) => self.grouping_set(inner),
            reference => self.key(target(self.query.list("targetList"), reference.number()?)?),
        })?;
        Ok(format!("{kind}({members})"))
    }

    /// What stands in the parentheses after `OVER`.
    pub(super) fn window(&self, reference: u32) -> Result {
        let mut windows = self.query.nodes("windowClause")?.into_iter();
        let window =
            windows.find(|it| it.number("winref") == Ok(reference)).ok_or_else(malformed)?;
        let partition = clause("PARTITION BY", self.keys(window.nodes("partitionClause")?)?);
        let targets = self.query.list("targetList");
        let order = self.order(window.nodes("orderClause")?, targets, |target| self.key(target))?;

        let options: u32 = window.number("frameOptions")?;
        let chosen = |choices: &[(u32, &'static str)], shift: u32| {
            choices.iter().find(|(bit, _)| options & bit << shift != 0).map_or("", |it| it.1)
        };
        if options & HAS_FRAME == 0 {
            return Ok(format!("{partition}{order}"));
        }
        let start = self.optional(window.get("startOffset"))? + chosen(&FRAME_BOUNDS, 0);
        let end = self.optional(window.get("endOffset"))? + chosen(&FRAME_BOUNDS, 1);
        let (unit, exclusion) = (chosen(&FRAME_UNITS, 0), chosen(&FRAME_EXCLUSIONS, 0));
        Ok(format!("{partition}{order} {unit} BETWEEN {start} AND {end}{exclusion}"))
    }

    pub(super) fn order(
        &self,
        keys: Vec<&Node>,
        targets: &[Tree],
        write: impl Fn(&Node) -> Result,
    ) -> Result {
        let key = |key: &Node| {
            let direction = match self.names.operator(key.number("sortop")?)?.as_str() {
                "<" => "ASC",
                ">" => "DESC",
                _ => return Err(unsupported("ORDER BY with USING")),
            };
            let nulls = if key.is("nulls_first") { "FIRST" } else { "LAST" };
            let target = write(target(targets, key.number("tleSortGroupRef")?)?)?;
            Ok(format!("{target} {direction} NULLS {nulls}"))
        };
        Ok(clause("ORDER BY", joined(keys, ", ", key)?))
    }

    fn keys(&self, keys: Vec<&Node>) -> Result {
        let targets = self.query.list("targetList");
        joined(keys, ", ", |key| self.key(target(targets, key.number("tleSortGroupRef")?)?))
    }

    /// A bare constant would be taken for a position, or refused.
    pub(super) fn key(&self, target: &Node) -> Result {
        let (node, text) = (target.get("expr").node()?, self.expression(target.get("expr"))?);
        match node.kind.as_str() {
            "CONST" => self.cast(text, node.number("consttype")?, -1),
            // What is grouped by may be a constant. A column and all else have a parenthesis or a dot.
            "VAR" if !text.contains(['(', '.']) => self.cast(text, node.number("vartype")?, -1),
            _ => Ok(text),
        }
    }

    fn entry(&self, index: usize) -> Result<&Node> {
        self.query.list("rtable").get(index.wrapping_sub(1)).ok_or_else(malformed)?.node()
    }

    fn alias(&self, index: usize) -> String {
        format!("r{}_{index}", self.depth)
    }
}

fn target(targets: &[Tree], reference: u32) -> Result<&Node> {
    let mut targets = targets.iter().filter_map(|target| target.node().ok());
    targets.find(|target| target.number("ressortgroupref") == Ok(reference)).ok_or_else(malformed)
}

fn numbered(column: usize) -> String {
    format!("c{column}")
}

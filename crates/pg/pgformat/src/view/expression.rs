//! Writes expressions. Each comes out in a form that binds as tightly as a name does.

use super::tree::{Node, Tree, malformed};
use super::{Result, Scope, clause, joined, member, quote_name, unsupported};
use crate::record::Reader;
use crate::relation::Oid;
use crate::toast::Datum;

const BOOL: Oid = 16;
const INT4: Oid = 23;
const BPCHAR: Oid = 1042;
const VARCHAR: Oid = 1043;
const RECORD: Oid = 2249;

// How a function was called.
const EXPLICIT_CAST: u8 = 1;
const IMPLICIT_CAST: u8 = 2;

// A constant's length, if it is not fixed.
const VARIABLE: i16 = -1;
const ZERO_TERMINATED: i16 = -2;

const BOOLEAN_TESTS: [&str; 6] =
    ["TRUE", "NOT TRUE", "FALSE", "NOT FALSE", "UNKNOWN", "NOT UNKNOWN"];

/// Where one is there twice, the second has a precision.
const VALUE_FUNCTIONS: [&str; 15] = [
    "CURRENT_DATE",
    "CURRENT_TIME",
    "CURRENT_TIME",
    "CURRENT_TIMESTAMP",
    "CURRENT_TIMESTAMP",
    "LOCALTIME",
    "LOCALTIME",
    "LOCALTIMESTAMP",
    "LOCALTIMESTAMP",
    "CURRENT_ROLE",
    "CURRENT_USER",
    "USER",
    "SESSION_USER",
    "CURRENT_CATALOG",
    "CURRENT_SCHEMA",
];

const DEFAULT_COLLATION: u32 = 100;

impl Scope<'_> {
    pub(super) fn node(&self, node: &Node) -> Result {
        let argument = || self.expression(node.get("arg"));
        let arguments = || self.expressions(node.list("args"));
        let between = |word: &str| joined(node.list("args"), word, |it| self.expression(it));
        self.check_operators(node)?;
        if checks_length(node) {
            return Err(unsupported("an implicit cast to a declared length"));
        }
        Ok(match node.kind.as_str() {
            "VAR" => self.variable(node)?,
            "CONST" => self.constant(node)?,
            "PARAM" if node.word("paramkind") == "0" => {
                format!("${}", node.number::<u16>("paramid")?)
            }
            "TARGETENTRY" => self.expression(node.get("expr"))?,
            "FUNCEXPR" => self.function(node)?,
            "AGGREF" => self.aggregate(node)?,
            "WINDOWFUNC" => self.window_function(node)?,
            "SUBLINK" => self.sublink(node)?,
            "CASEEXPR" => self.case(node)?,
            "SCALARARRAYOPEXPR" => self.array_comparison(node)?,
            "SUBSCRIPTINGREF" => self.subscripts(node)?,
            "OPEXPR" => match (self.names.operator(node.number("opno")?)?, node.list("args")) {
                (operator, [_]) => format!("({operator} {})", arguments()?),
                (operator, _) => format!("({})", between(&format!(" {operator} "))?),
            },
            "BOOLEXPR" => match node.word("boolop") {
                "not" => format!("(NOT {})", arguments()?),
                word => format!("({})", between(&format!(" {word} "))?),
            },
            "ROWCOMPAREEXPR" => {
                let side = |field| self.expressions(node.list(field));
                let field = if node.has("rctype") { "rctype" } else { "cmptype" };
                let operator = member(node, field, &["?", "<", "<=", "?", ">=", ">"])?;
                format!("(({}) {operator} ({}))", side("largs")?, side("rargs")?)
            }
            "DISTINCTEXPR" => format!("({})", between(" IS DISTINCT FROM ")?),
            "NULLTEST" => {
                // `IS NULL` of a composite would test each of its fields.
                let tests = match node.is("argisrow") {
                    true => ["NULL", "NOT NULL"],
                    false => ["NOT DISTINCT FROM NULL", "DISTINCT FROM NULL"],
                };
                format!("({} IS {})", argument()?, member(node, "nulltesttype", &tests)?)
            }
            "BOOLEANTEST" => {
                format!("({} IS {})", argument()?, member(node, "booltesttype", &BOOLEAN_TESTS)?)
            }
            "COLLATEEXPR" => {
                format!(
                    "({} COLLATE {})",
                    argument()?,
                    self.names.collation(node.number("collOid")?)?
                )
            }
            // It has the collation of the domain's base type, which may be another domain.
            "COERCETODOMAINVALUE" => match node.number("collation")? {
                0 | DEFAULT_COLLATION => "VALUE".to_owned(),
                own => format!("(VALUE COLLATE {})", self.names.collation(own)?),
            },
            "RELABELTYPE" | "ARRAYCOERCEEXPR" | "COERCEVIAIO" | "COERCETODOMAIN" => {
                let modifier = node.number("resulttypmod").unwrap_or(-1);
                self.cast(argument()?, node.number("resulttype")?, modifier)?
            }
            "ARRAYEXPR" => match self.expressions(node.list("elements"))?.as_str() {
                "" => self.cast("'{}'".into(), node.number("array_typeid")?, -1)?,
                elements => format!("ARRAY[{elements}]"),
            },
            "FIELDSELECT" => {
                let composite = node.get("arg").node()?;
                let types = ["vartype", "resulttype"].map(|field| composite.number(field));
                let type_oid =
                    types.into_iter().flatten().next().ok_or_else(|| node.unsupported())?;
                format!(
                    "({}).{}",
                    argument()?,
                    self.names.field(type_oid, node.number("fieldnum")?)?
                )
            }
            "COALESCEEXPR" => format!("COALESCE({})", arguments()?),
            "NULLIFEXPR" => format!("NULLIF({})", arguments()?),
            "GROUPINGFUNC" => format!("GROUPING({})", arguments()?),
            "ROWEXPR" => self.row(node)?,
            "MINMAXEXPR" => {
                format!("{}({})", member(node, "op", &["GREATEST", "LEAST"])?, arguments()?)
            }
            "NAMEDARGEXPR" => format!("{} => {}", quote_name(node.word("name")), argument()?),
            "SQLVALUEFUNCTION" => {
                match (member(node, "op", &VALUE_FUNCTIONS)?, node.word("typmod")) {
                    (name, "-1") => name.to_owned(),
                    (name, precision) => format!("{name}({precision})"),
                }
            }
            _ => return Err(node.unsupported()),
        })
    }

    /// Refuses a user's operator also where SQL does not name it, as in `NULLIF`.
    fn check_operators(&self, node: &Node) -> Result<()> {
        let single = node.has("opno").then(|| node.get("opno"));
        let mut all = single.into_iter().chain(node.list("opnos"));
        all.try_for_each(|operator| self.names.operator(operator.number()?).map(drop))
    }

    pub(super) fn expressions(&self, trees: &[Tree]) -> Result {
        joined(trees, ", ", |tree| self.expression(tree))
    }

    /// Empty if there is none.
    pub(super) fn optional(&self, tree: &Tree) -> Result {
        if let Tree::Nothing = tree { Ok(String::new()) } else { self.expression(tree) }
    }

    pub(super) fn cast(&self, text: String, type_oid: Oid, modifier: i32) -> Result {
        Ok(match self.names.type_name(type_oid, modifier)? {
            Some(name) => format!("CAST({text} AS {name})"),
            None => text,
        })
    }

    /// It has an argument for each field that its type had when it was written, dropped ones too. Those added since are null.
    fn row(&self, node: &Node) -> Result {
        let (type_oid, given) = (node.number("row_typeid")?, node.list("args"));
        // A join's whole row is stored so too, with its columns' names, which `ROW` cannot give.
        let is_numbered = |(number, name): (usize, &Tree)| matches!(name, Tree::Word(name) if *name == format!("\"f{number}\""));
        if type_oid == RECORD && !(1..).zip(node.list("colnames")).all(is_numbered) {
            return Err(unsupported("a whole row"));
        }
        let field = |number: i16| {
            given
                .get((number as usize).wrapping_sub(1))
                .map_or(Ok("NULL".into()), |it| self.expression(it))
        };
        let fields = match self.names.field_numbers(type_oid) {
            Some(numbers) => joined(numbers, ", ", field)?,
            None => self.expressions(given)?,
        };
        self.cast(format!("ROW({fields})"), type_oid, -1)
    }

    fn constant(&self, node: &Node) -> Result {
        let (type_oid, modifier) = (node.number("consttype")?, node.number("consttypmod")?);
        let bytes = match node.values("constvalue") {
            [Tree::Nothing] => return self.cast("NULL".into(), type_oid, modifier),
            [_length, Tree::Bytes(bytes)] => bytes,
            _ => return Err(malformed()),
        };
        let text = match node.number("constlen")? {
            ZERO_TERMINATED => String::from_utf8_lossy(bytes).trim_end_matches('\0').to_owned(),
            VARIABLE => {
                let contents = Datum::read(&mut Reader::new(bytes)).and_then(Datum::inline);
                self.names.print(type_oid, &contents.map_err(|_| malformed())?)?
            }
            length => {
                self.names.print(type_oid, bytes.get(..length as usize).ok_or_else(malformed)?)?
            }
        };
        match type_oid {
            BOOL => Ok((text == "t").to_string()),
            INT4 if !text.starts_with('-') => Ok(text),
            _ => self.cast(format!("'{}'", text.replace('\'', "''")), type_oid, modifier),
        }
    }

    fn function(&self, node: &Node) -> Result {
        let (function, arguments) = (node.number("funcid")?, node.list("args"));
        if let EXPLICIT_CAST | IMPLICIT_CAST = node.number("funcformat")? {
            // This refuses a function that a user has defined.
            self.names.function(function)?;
            let (value, rest) = arguments.split_first().ok_or_else(malformed)?;
            let modifier = rest.first().map(|modifier| self.expression(modifier)).transpose()?;
            let modifier = modifier.and_then(|text| text.parse().ok()).unwrap_or(-1);
            return self.cast(self.expression(value)?, node.number("funcresulttype")?, modifier);
        }
        let name = self.names.called_function(function)?;
        let arguments = match arguments.split_last() {
            Some((packed, fixed)) if node.is("funcvariadic") => {
                let spread = array_elements(packed).ok_or_else(|| unsupported("VARIADIC"))?;
                joined(fixed.iter().chain(spread), ", ", |argument| self.expression(argument))?
            }
            _ => self.expressions(arguments)?,
        };
        Ok(format!("{name}({arguments})"))
    }

    fn aggregate(&self, node: &Node) -> Result {
        if node.is("aggvariadic") {
            return Err(unsupported("VARIADIC"));
        }
        let name = self.names.function(node.number("aggfnoid")?)?;
        let order = self.order(node.nodes("aggorder")?, node.list("args"), |it| self.key(it))?;
        let inputs = node.nodes("args")?.into_iter().filter(|target| !target.is("resjunk"));
        let inputs = joined(inputs, ", ", |target| self.expression(target.get("expr")))?;
        let distinct = if node.has("aggdistinct") { "DISTINCT " } else { "" };
        let call = match node.word("aggkind") {
            "n" if node.is("aggstar") => format!("{name}(*)"),
            "n" => format!("{name}({distinct}{inputs}{order})"),
            _ => {
                let direct = self.expressions(node.list("aggdirectargs"))?;
                format!("{name}({direct}) WITHIN GROUP ({order})")
            }
        };
        Ok(call + &self.filter(node)?)
    }

    fn window_function(&self, node: &Node) -> Result {
        let name = self.names.function(node.number("winfnoid")?)?;
        let inputs =
            if node.is("winstar") { "*".into() } else { self.expressions(node.list("args"))? };
        let window = self.window(node.number("winref")?)?;
        Ok(format!("{name}({inputs}){} OVER ({window})", self.filter(node)?))
    }

    fn filter(&self, node: &Node) -> Result {
        Ok(match self.optional(node.get("aggfilter"))?.as_str() {
            "" => String::new(),
            condition => format!(" FILTER (WHERE {condition})"),
        })
    }

    fn sublink(&self, node: &Node) -> Result {
        let query = self.subquery(node.get("subselect"), &[])?;
        let kinds = ["EXISTS", "ALL", "ANY", "?", "", "?", "ARRAY"];
        let kind = member(node, "subLinkType", &kinds)?;
        if !node.has("testexpr") {
            return Ok(format!("{kind}{query}"));
        }
        // Each comparison has the outer value on its left, and on its right a stand-in for a column.
        let test = node.get("testexpr").node()?;
        let comparisons = if test.kind == "BOOLEXPR" { test.nodes("args")? } else { vec![test] };
        let left = joined(&comparisons, ", ", |comparison| match comparison.list("args") {
            [left, _] if comparison.kind == "OPEXPR" => {
                self.check_operators(comparison).and_then(|()| self.expression(left))
            }
            _ => Err(comparison.unsupported()),
        })?;
        let operator = comparisons.first().ok_or_else(malformed)?.number("opno")?;
        Ok(match (self.names.operator(operator)?.as_str(), kind) {
            ("=", "ANY") => format!("(({left}) IN {query})"),
            (operator, _) => format!("(({left}) {operator} {kind} {query})"),
        })
    }

    fn case(&self, node: &Node) -> Result {
        let branch = |branch: &Node| {
            // With a subject, each condition compares a stand-in for it with the value that was written.
            let test = branch.get("expr").node()?;
            self.check_operators(test)?;
            let condition = match (node.has("arg"), test.list("args")) {
                (false, _) => branch.get("expr"),
                (true, [_, value]) => value,
                (true, _) => return Err(branch.unsupported()),
            };
            let (condition, result) = (self.expression(condition)?, branch.get("result"));
            Ok(format!(" WHEN {condition} THEN {}", self.expression(result)?))
        };
        let (subject, branches) = (self.optional(node.get("arg"))?, node.nodes("args")?);
        let otherwise = clause("ELSE", self.optional(node.get("defresult"))?);
        Ok(format!("CASE {subject}{}{otherwise} END", joined(branches, "", branch)?))
    }

    fn array_comparison(&self, node: &Node) -> Result {
        let [value, array] = node.list("args") else { return Err(malformed()) };
        let (value, operator) =
            (self.expression(value)?, self.names.operator(node.number("opno")?)?);
        // `IN ((SELECT …))` would be a set of rows, and not a list of one value.
        let list = array_elements(array).filter(|list| list.len() > 1);
        let comparison = match (operator.as_str(), node.is("useOr"), list) {
            ("=", true, Some(list)) => format!("IN ({})", self.expressions(list)?),
            ("<>", false, Some(list)) => format!("NOT IN ({})", self.expressions(list)?),
            (_, true, _) => format!("{operator} ANY ({})", self.expression(array)?),
            (_, false, _) => format!("{operator} ALL ({})", self.expression(array)?),
        };
        Ok(format!("({value} {comparison})"))
    }

    fn subscripts(&self, node: &Node) -> Result {
        let lower_bounds = node.list("reflowerindexpr");
        let subscript = |(index, upper)| {
            let lower = lower_bounds.get(index).map(|lower| self.optional(lower)).transpose()?;
            Ok(format!(
                "[{}{}]",
                lower.map(|it| it + ":").unwrap_or_default(),
                self.optional(upper)?
            ))
        };
        let subscripts = joined(node.list("refupperindexpr").iter().enumerate(), "", subscript)?;
        Ok(format!("({}){subscripts}", self.expression(node.get("refexpr"))?))
    }
}

/// Whether it is a cast that fails for a value that is too long. A cast in SQL cuts that short.
fn checks_length(node: &Node) -> bool {
    if let Ok(of_element) = node.get("elemexpr").node() {
        return std::iter::successors(Some(of_element), |it| it.get("arg").node().ok())
            .any(checks_length);
    }
    let is_cast = matches!(node.number("funcformat"), Ok(EXPLICIT_CAST | IMPLICIT_CAST));
    let (true, [_, _, is_explicit]) = (is_cast, node.list("args")) else { return false };
    !is_explicit.node().is_ok_and(|it| {
        matches!(it.values("constvalue"), [_, Tree::Bytes(bytes)] if bytes.first() == Some(&1))
    })
}

/// Without the check of a text's length that PostgreSQL has put on top, for a column to take it.
pub(super) fn before_assignment(tree: &Tree) -> &Tree {
    let is_text = |it: &Node| matches!(it.number("funcresulttype"), Ok(BPCHAR | VARCHAR));
    let check = tree.node().ok().filter(|it| is_text(it) && checks_length(it));
    check.and_then(|it| it.list("args").first()).unwrap_or(tree)
}

/// The elements of a plain `ARRAY[…]` that has some.
fn array_elements(tree: &Tree) -> Option<&[Tree]> {
    let array = tree.node().ok().filter(|it| it.kind == "ARRAYEXPR" && !it.is("multidims"))?;
    Some(array.list("elements")).filter(|elements| !elements.is_empty())
}

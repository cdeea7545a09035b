//! Operators, and the constructs that stand for them: `IN`, `BETWEEN`, `ANY` and row comparisons.

use std::slice::from_ref;

use pb::AExprKind as Kind;
use types::Array;

use super::domain::has_domains_modifier;
use super::*;
use crate::functions::aggregate::is_row;
use crate::functions::sortable::sortable;
use crate::functions::{Call, cast};
use crate::plan::{Collated, Column, Comparison};

const COMPARISONS: [&str; 6] = ["=", "<>", "<", "<=", ">", ">="];

/// The one value of an operand, or the fields of `(a, b)`.
pub type Operand = Vec<Scalar>;

/// Whether it is written as a row, within any casts.
fn is_made_row(node: &AstNode) -> bool {
    match &node.node {
        Some(Ast::TypeCast(cast)) => cast.arg.as_deref().is_some_and(is_made_row),
        other => matches!(other, Some(Ast::RowExpr(_))),
    }
}

impl Binder<'_> {
    /// Whether it is written as a row. A view's comparisons of rows were taken apart when it was
    /// made, or are written without `ROW`.
    fn is_row_constructor(&self, node: &AstNode) -> bool {
        let Some(Ast::RowExpr(row)) = &node.node else { return false };
        !self.is_in_view || row.row_format() == pb::CoercionForm::CoerceImplicitCast
    }

    /// Rows are compared field by field only if all are written as rows. Otherwise they are records,
    /// whose nulls are equal.
    fn are_rows(&self, subject: &AstNode, others: &[AstNode]) -> Result<bool> {
        let rows = others.iter().filter(|node| self.is_row_constructor(node)).count();
        match (self.is_row_constructor(subject), rows) {
            (false, _) | (_, 0) => Ok(false),
            _ if rows == others.len() => Ok(true),
            _ => Err(Error::unsupported("comparing a row both with rows and with single values")),
        }
    }

    pub(super) fn operand(&mut self, node: &AstNode, is_among_rows: bool) -> Result<Operand> {
        match ast(node)? {
            Ast::RowExpr(row)
                if self.is_row_constructor(node) && (is_among_rows || row.args.len() != 1) =>
            {
                let fields = Some(self.row_fields(&row.args)?).filter(|all| !all.is_empty());
                fields.ok_or_else(|| Error::unsupported("an operator on a row of no fields"))
            }
            _ => Ok(vec![self.expr(node)?]),
        }
    }

    fn repeated(&mut self, node: &AstNode, is_among_rows: bool, place: &str) -> Result<Operand> {
        let operand = self.operand(node, is_among_rows)?;
        operand.into_iter().map(|value| repeatable(value, place)).collect()
    }

    pub(super) fn operator_expr(&mut self, expr: &pb::AExpr) -> Result<Scalar> {
        let (name, right) = (builtin_name(&expr.name)?, child(&expr.rexpr)?);
        let Some(left) = expr.lexpr.as_deref() else {
            let operand = self.expr(right)?;
            return self.operator(name, vec![operand]);
        };
        match expr.kind() {
            Kind::AexprOp | Kind::AexprLike | Kind::AexprIlike | Kind::AexprSimilar => {
                let are_rows =
                    COMPARISONS.contains(&name) && self.are_rows(left, from_ref(right))?;
                let (left, right) = (self.operand(left, are_rows)?, self.operand(right, are_rows)?);
                check_schema(&expr.name, left.iter().chain(&right))?;
                self.apply(name, left, right)
            }
            Kind::AexprDistinct => Ok(self.not_distinct(left, right)?.negated()),
            Kind::AexprNotDistinct => self.not_distinct(left, right),
            Kind::AexprNullif => self.nullif(left, right),
            Kind::AexprIn => self.in_list(name, left, list(right)?),
            Kind::AexprOpAny | Kind::AexprOpAll => {
                let (left, array) = (self.expr(left)?, self.expr(right)?);
                check_schema(&expr.name, [&left, &array])?;
                self.quantified(name, left, array, expr.kind() == Kind::AexprOpAny)
            }
            kind => self.between(kind, left, list(right)?),
        }
    }

    /// A binary operator, of values or of rows.
    pub(super) fn apply(&mut self, name: &str, left: Operand, right: Operand) -> Result<Scalar> {
        let mut pairs = paired(left, right)?;
        if pairs.len() == 1 {
            return self.operator(name, pairs.remove(0));
        }
        match name {
            "=" | "<>" => {
                let tests = pairs
                    .into_iter()
                    .map(|pair| self.operator(name, pair))
                    .collect::<Result<_>>()?;
                Ok(if name == "=" { Scalar::and(tests) } else { Scalar::or(tests) })
            }
            "<" | "<=" | ">" | ">=" => self.with_our_operators(|it| it.order_rows(name, pairs)),
            _ => Err(Error::unsupported(format!("operator {name} of rows"))),
        }
    }

    /// The first pair that is not equal decides.
    fn order_rows(&mut self, name: &str, mut pairs: Vec<Vec<Scalar>>) -> Result<Scalar> {
        let last = self.operator(name, pairs.pop().ok_or_else(incomplete)?)?;
        let mut parts = vec![];
        for pair in pairs {
            let equal = repeatable(self.operator("=", pair.clone())?, "a row comparison")?;
            parts.push(equal.compare(Comparison::NotDistinct, Scalar::bool(true)).negated());
            parts.push(self.operator(name, pair)?);
        }
        parts.push(last);
        Ok(Scalar::new(Op::Case, parts, PgType::Bool))
    }

    /// The opposite of `<>`. It is planned as `=`, but takes the privilege on what PostgreSQL calls.
    pub(super) fn not_unequal(&mut self, left: Operand, right: Operand) -> Result<Scalar> {
        self.apply("<>", left.clone(), right.clone())?;
        self.with_our_operators(|binder| binder.apply("=", left, right))
    }

    fn not_distinct(&mut self, left: &AstNode, right: &AstNode) -> Result<Scalar> {
        let mut tests = vec![];
        let are_rows = self.are_rows(left, from_ref(right))?;
        for mut pair in paired(self.operand(left, are_rows)?, self.operand(right, are_rows)?)? {
            if let Some(null) = pair.iter().position(|side| *side == Scalar::null(PgType::Unknown))
            {
                let other = pair.remove(1 - null);
                let other = if are_rows { self.settle(other)? } else { other };
                self.leave_untyped(&other);
                tests.push(other.null_test());
            } else {
                tests.push(Scalar {
                    op: Op::Compare(Comparison::NotDistinct),
                    ..self.operator("=", pair)?
                });
            }
        }
        Ok(Scalar::and(tests))
    }

    fn nullif(&mut self, left: &AstNode, right: &AstNode) -> Result<Scalar> {
        let operands = vec![repeatable(self.expr(left)?, "NULLIF")?, self.expr(right)?];
        let original = operands[0].clone();
        let equality = self.resolve("=", operands, resolve::Syntax::Operator)?;
        let converted = equality.arguments[0].clone();
        if original.ty == PgType::Unknown && is_row(&converted.ty) {
            return Err(Error::unsupported("NULLIF of a literal and a row"));
        }
        let is_kept =
            cast::same_type(&original.ty, &converted.ty) && !has_domains_modifier(&original);
        let value = if is_kept { original } else { converted };
        // Only the operator for rows takes a domain's value as it is.
        let domain = value.domain.filter(|_| is_row(&value.ty));
        let operands = equality.arguments.clone();
        let result = equality.call()?.choose(Scalar::null(value.ty.clone()), value);
        Ok(result.collated_as_call_of(&operands).of_domain(domain))
    }

    fn between(&mut self, kind: Kind, subject: &AstNode, bounds: &[AstNode]) -> Result<Scalar> {
        let [low, high] = bounds else { return Err(incomplete()) };
        let are_rows = self.are_rows(subject, bounds)?;
        let subject = self.repeated(subject, are_rows, "BETWEEN")?;
        let is_within = matches!(kind, Kind::AexprBetween | Kind::AexprBetweenSym);
        let [from, to] = if is_within { [">=", "<="] } else { ["<", ">"] };
        let (both, either): (fn(_) -> _, fn(_) -> _) =
            if is_within { (Scalar::and, Scalar::or) } else { (Scalar::or, Scalar::and) };
        // PostgreSQL reads each comparison in turn, so one may give the next a parameter's type.
        let test = |binder: &mut Self, name, bound: &Operand| {
            let [left, right] = [&subject, bound]
                .map(|side| side.iter().map(|it| binder.read_again(it)).collect::<Result<_>>());
            binder.apply(name, left?, right?)
        };
        let low = self.operand(low, are_rows)?;
        let first = test(self, from, &low)?;
        let high = self.operand(high, are_rows)?;
        let forward = both(vec![first, test(self, to, &high)?]);
        if matches!(kind, Kind::AexprBetween | Kind::AexprNotBetween) {
            return Ok(forward);
        }
        Ok(either(vec![forward, both(vec![test(self, from, &high)?, test(self, to, &low)?])]))
    }

    fn in_list(&mut self, name: &str, subject: &AstNode, items: &[AstNode]) -> Result<Scalar> {
        let are_rows = self.are_rows(subject, items)?;
        // PostgreSQL compares those field by field, or as records, by how many of them are constant.
        if !are_rows && !self.is_in_view && is_made_row(subject) && items.iter().any(is_made_row) {
            return Err(Error::unsupported("IN of rows that are cast to a composite type"));
        }
        let mut subject = self.repeated(subject, are_rows, "IN")?;
        let mut items =
            items.iter().map(|item| self.operand(item, are_rows)).collect::<Result<Vec<_>>>()?;
        // Two or more items that read no column are first given one type, if they have one.
        let constants: Vec<&mut Scalar> =
            items.iter_mut().flatten().filter(|item| item.columns().is_empty()).collect();
        let types =
            subject.iter().map(|value| &value.ty).chain(constants.iter().map(|item| &item.ty));
        if let (Ok(common), 1, 2.., false) =
            (coerce::common_type(types, "IN"), subject.len(), constants.len(), are_rows)
        {
            // They become one array, which has one collation.
            let collated = |item: &Scalar| Collated::of(from_ref(item));
            if constants.iter().any(|item| {
                item.has(|op| matches!(op, Op::Collate { .. }))
                    && constants.iter().any(|other| collated(other) != collated(item))
            }) {
                return Err(Error::unsupported("a list for IN whose items differ in collation"));
            }
            for item in constants {
                *item = self.cast(item.clone(), &common)?;
            }
            // The array is compared first, and gives a parameter its type for the other items.
            if matches!(subject[0].op, Op::Parameter(_)) && subject[0].ty == PgType::Unknown {
                self.operator(name, vec![subject[0].clone(), Scalar::null(common)])?;
                subject[0] = self.read_again(&subject[0])?;
            }
        }
        let tests = items.into_iter().map(|item| match name {
            "=" => self.apply("=", subject.clone(), item),
            _ => self.not_unequal(subject.clone(), item),
        });
        let any = Scalar::or(tests.collect::<Result<_>>()?);
        Ok(if name == "=" { any } else { any.negated() })
    }

    /// `subject op ANY (array)`, or `ALL`.
    fn quantified(
        &mut self,
        name: &str,
        subject: Scalar,
        array: Scalar,
        any: bool,
    ) -> Result<Scalar> {
        let element = match (array.ty.element(), &array.ty) {
            (Some(element), _) | (_, element @ PgType::Unknown) => element.clone(),
            _ => {
                return Err(SqlState::WRONG_OBJECT_TYPE
                    .error("op ANY/ALL (array) requires array on right side"));
            }
        };
        let mut resolved =
            self.resolve(name, vec![subject, Scalar::null(element)], resolve::Syntax::Operator)?;
        if resolved.result != PgType::Bool {
            return Err(SqlState::WRONG_OBJECT_TYPE
                .error("op ANY/ALL (array) requires operator to yield boolean"));
        }
        let (name, element) = (resolved.name, resolved.arguments[1].ty.plain());
        let subject = repeatable(resolved.arguments.remove(0), "ANY or ALL")?;
        let both = [subject.clone(), array.clone()];
        let subject = subject.collated_as(&both);
        let mut array = self.cast(array, &cast::array_of(&element)?)?;
        fold(&mut array, self.session)?;

        if let Some(Value::Array(Array { elements, .. })) = array.value() {
            let test = |value: &Value| {
                self.operator(name, vec![subject.clone(), coerce::literal(value.clone(), &element)])
            };
            let tests = elements.iter().map(test).collect::<Result<_>>()?;
            return Ok(if any { Scalar::or(tests) } else { Scalar::and(tests) });
        }
        // The kernel resolves the operator again, so see now that it can.
        self.operator(name, vec![subject.clone(), Scalar::null(element.clone())])?;
        let collated = Collated::of(&both);
        let is_by_bytes = matches!(name, "=" | "<>") && collated.is_deterministic();
        if *element.kind() == types::named::Kind::CaseInsensitive
            || collated != Collated::Default && !is_by_bytes
        {
            return Err(Error::unsupported("ANY or ALL of an array under its own collation"));
        }
        if is_by_bytes && (name == "=") == any && cast::same_type(&subject.ty, &element) {
            let found = Scalar::call("is_among", is_among, vec![subject, array], PgType::Bool);
            return Ok(if any { found } else { found.negated() });
        }
        let name = Scalar::constant(Value::Text(name.to_owned()), PgType::Text);
        Ok(Scalar::call(
            "quantified",
            quantify,
            vec![subject, array, name, Scalar::bool(any)],
            PgType::Bool,
        ))
    }
}

/// Operators are chosen without regard to a schema, so the extension's would win.
pub(super) fn check_schema<'a>(
    name: &[AstNode],
    operands: impl IntoIterator<Item = &'a Scalar>,
) -> Result<()> {
    let is_citext = |ty: &PgType| *ty.kind() == types::named::Kind::CaseInsensitive;
    match name.len() > 1 && operands.into_iter().any(|operand| operand.ty.has_part(&is_citext)) {
        true => Err(Error::unsupported("OPERATOR(pg_catalog. ...) of citext")),
        false => Ok(()),
    }
}

fn paired(left: Operand, right: Operand) -> Result<Vec<Vec<Scalar>>> {
    match (left.len(), right.len()) {
        (a, b) if a == b => Ok(left.into_iter().zip(right).map(|(a, b)| vec![a, b]).collect()),
        (1, _) | (_, 1) => Err(Error::unsupported("comparing a row with a single value")),
        _ => Err(SqlState::SYNTAX_ERROR.error("unequal number of entries in row expressions")),
    }
}

/// `= ANY` of a value and an array of its type.
fn is_among(call: &Call) -> Result<datafusion::arrow::array::ArrayRef> {
    call.each_row(|values| {
        let [value, Value::Array(array)] = &values[..] else { return Ok(Value::Null) };
        let (sought, mut outcome) = (sortable(value, &call.types[0])?, Value::Bool(false));
        for element in &array.elements {
            if element.is_null() || value.is_null() {
                outcome = Value::Null;
            } else if sortable(element, &call.types[0])? == sought {
                return Ok(Value::Bool(true));
            }
        }
        Ok(outcome)
    })
}

/// `ANY` or `ALL` over an array that differs from row to row.
fn quantify(call: &Call) -> Result<datafusion::arrow::array::ArrayRef> {
    let [subject, element] = [&call.types[0], call.types[1].element().ok_or_else(incomplete)?]
        .map(|ty| Column::fresh(ty.clone()));
    let mut test = None;
    call.each_row(|values| {
        let [value, Value::Array(array), Value::Text(name), Value::Bool(any)] = &values[..] else {
            return Ok(Value::Null);
        };
        if test.is_none() {
            let catalog = crate::catalog::Empty::default();
            let mut binder = Binder::new(&catalog, call.session.whole(), vec![], None);
            test = Some(binder.operator(name, vec![subject.scalar(), element.scalar()])?);
        }
        let tests = array.elements.iter().zip(test.iter().cycle()).map(|(item, test)| {
            let constant = |column: &Column, value: &Value| {
                (column.id, Scalar::constant(value.clone(), column.ty.clone()))
            };
            let mut test = test.clone();
            test.substitute(&[constant(&subject, value), constant(&element, item)].into());
            test
        });
        let mut outcome =
            if *any { Scalar::or(tests.collect()) } else { Scalar::and(tests.collect()) };
        fold(&mut outcome, call.session.whole())?;
        Ok(outcome.value().cloned().unwrap_or(Value::Null))
    })
}

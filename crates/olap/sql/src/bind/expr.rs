//! Expressions other than operators, calls and subqueries.

use types::{Array, Error, Numeric, PgType, Result, SqlState, Value};

use super::coerce::literal;
use super::*;
use crate::functions::aggregate::{field_of, keep_only_first};
use crate::functions::named_cast::to_record;
use crate::functions::{Call, array, cast, compare};
use crate::plan::{Collated, Comparison};

/// The most that the wire protocol can carry.
const PARAMETERS_MAX: usize = 65_535;

impl Binder<'_> {
    pub(super) fn expr(&mut self, node: &AstNode) -> Result<Scalar> {
        let value = self.deeper(|binder| binder.expr_of(ast(node)?))?;
        self.check_value(&value.ty)?;
        let declares_columns =
            |call: &Scalar| matches!(&call.op, Op::Call(callee) if callee.name != "unnest");
        Ok(match ast(node)? {
            Ast::ColumnRef(_) | Ast::RowExpr(_) | Ast::AIndirection(_) => value,
            Ast::FuncCall(_) if value.op == Op::Unnest && declares_columns(&value.args[0]) => value,
            _ => self.untraced(value),
        })
    }

    pub(super) fn exprs(&mut self, nodes: &[AstNode]) -> Result<Vec<Scalar>> {
        nodes.iter().map(|node| self.expr(node)).collect()
    }

    pub(super) fn condition(&mut self, node: &AstNode, construct: &str) -> Result<Scalar> {
        let value = self.expr(node)?;
        self.coerce(value, &PgType::Bool, construct)
    }

    fn expr_of(&mut self, node: &Ast) -> Result<Scalar> {
        match node {
            Ast::AConst(constant) => constant_of(constant),
            Ast::ParamRef(it)
                if let Some(value) = self.arguments.values.get((it.number - 1) as usize) =>
            {
                Ok(value.clone())
            }
            Ast::ParamRef(parameter) => self.parameter(parameter.number),
            Ast::ColumnRef(column) => match names(&column.fields) {
                path if path.len() < column.fields.len() => self.whole_row(&path),
                path => self.column(&path).or_else(|error| {
                    let unknown = [SqlState::UNDEFINED_COLUMN, SqlState::UNDEFINED_TABLE];
                    self.arguments
                        .named(&path)
                        .filter(|_| unknown.contains(&error.code))
                        .ok_or(error)
                }),
            },
            Ast::TypeCast(cast) => self.type_cast(cast),
            Ast::AExpr(it) if it.kind() == pb::AExprKind::AexprNullif => self.operator_expr(it),
            Ast::AExpr(operator) => Ok(self.operator_expr(operator)?.of_domain(None)),
            Ast::FuncCall(call) => self.call(call),
            Ast::SubLink(link) => self.sublink(link),
            Ast::BoolExpr(logic) => {
                let (op, word) = match logic.boolop() {
                    pb::BoolExprType::AndExpr => (Op::And, "AND"),
                    pb::BoolExprType::OrExpr => (Op::Or, "OR"),
                    _ => (Op::Not, "NOT"),
                };
                let operands = logic.args.iter().map(|arg| self.condition(arg, word));
                Ok(Scalar::new(op, operands.collect::<Result<_>>()?, PgType::Bool))
            }
            Ast::NullTest(test) => self.null_test(test),
            Ast::BooleanTest(test) => self.boolean_test(test),
            Ast::CaseExpr(case) => self.case(case),
            Ast::CoalesceExpr(coalesce) => {
                let values = self.exprs(&coalesce.args)?;
                self.coalesce(values, "COALESCE")
            }
            Ast::MinMaxExpr(pick) => self.greatest_or_least(pick),
            Ast::SqlvalueFunction(function) => {
                let value = self.function(&naming::keyword(function.op()), vec![])?;
                let ty = value.ty.with_modifier(function.typmod.min(6));
                self.cast(value, &ty)
            }
            Ast::AArrayExpr(array) => self.array(&array.elements, None),
            Ast::RowExpr(row) => self.row(row, &[]),
            Ast::AIndirection(access) => self.indirection(access),
            Ast::SetToDefault(_) => {
                Err(Error::unsupported("the DEFAULT of a domain or a serial column"))
            }
            Ast::CollateClause(collate) => self.collate(collate),
            Ast::GroupingFunc(grouping) if grouping.args.len() >= 32 => {
                Err(SqlState(*b"54023").error("GROUPING must have fewer than 32 arguments"))
            }
            Ast::GroupingFunc(grouping) => {
                Ok(Scalar::new(Op::Grouping, self.exprs(&grouping.args)?, PgType::Int4))
            }
            other => Err(Error::unsupported(node_name(other))),
        }
    }

    pub(super) fn row_fields(&mut self, nodes: &[AstNode]) -> Result<Vec<Scalar>> {
        let mut values = vec![];
        for node in nodes {
            match self.star(node)? {
                Some(fields) => {
                    fields.iter().try_for_each(scope::Field::check_usable)?;
                    values.extend(fields.into_iter().map(|field| field.value));
                }
                None => values.push(self.expr(node)?),
            }
        }
        check_width(values.len(), "ROW expressions")?;
        Ok(values)
    }

    pub(super) fn parameter(&mut self, number: i32) -> Result<Scalar> {
        let count = self.parameter_values.map_or(PARAMETERS_MAX, <[Value]>::len);
        let index = usize::try_from(number - 1).ok().filter(|index| *index < count);
        let index = index.ok_or_else(|| {
            SqlState::UNDEFINED_PARAMETER.error(format!("there is no parameter ${number}"))
        })?;
        if index >= self.parameter_types.len() {
            self.parameter_types.resize(index + 1, PgType::Unknown);
        }
        let ty = self.definitions.renewed(&self.parameter_types[index]);
        let value = match self.parameter_values.map(|values| literal(values[index].clone(), &ty)) {
            Some(array) if domain::is_array_of_domain(&ty) => self.enter_array_of_domain(array)?,
            Some(value) => value,
            None => Scalar::new(Op::Parameter(index), vec![], ty),
        };
        let may_have_domain = self.parameters_cast_to_domains.contains(&number);
        Ok(value.of_domain(may_have_domain.then_some(domain::UNKNOWN_DOMAIN)))
    }

    /// A row is null if all its fields are, and not null if none is.
    fn null_test(&mut self, test: &pb::NullTest) -> Result<Scalar> {
        let value = to_record(self.expr(child(&test.arg)?)?);
        self.leave_untyped(&value);
        let parts = match (&value.ty, &value.op) {
            (PgType::Record(_), Op::Call(callee)) if callee.name == "row" => value.args,
            (PgType::Record(fields), _) if fields.is_empty() => {
                return Err(Error::unsupported("IS NULL of a row of no fields"));
            }
            (PgType::Record(fields), _) => {
                let row = repeatable(value.clone(), "IS NULL of a row")?;
                (0..fields.len()).map(|place| field_of(row.clone(), place)).collect()
            }
            _ => vec![value],
        };
        let is_null = test.nulltesttype() == pb::NullTestType::IsNull;
        let tests = parts.into_iter().map(Scalar::null_test);
        Ok(Scalar::and(tests.map(|test| if is_null { test } else { test.negated() }).collect()))
    }

    fn boolean_test(&mut self, test: &pb::BooleanTest) -> Result<Scalar> {
        use pb::BoolTestType::*;
        let (value, kind) = (self.condition(child(&test.arg)?, "IS")?, test.booltesttype());
        let holds = match kind {
            IsTrue | IsNotTrue => value.compare(Comparison::NotDistinct, Scalar::bool(true)),
            IsFalse | IsNotFalse => value.compare(Comparison::NotDistinct, Scalar::bool(false)),
            _ => value.null_test(),
        };
        Ok(if matches!(kind, IsTrue | IsFalse | IsUnknown) { holds } else { holds.negated() })
    }

    fn case(&mut self, case: &pb::CaseExpr) -> Result<Scalar> {
        let subject =
            case.arg.as_deref().map(|arg| self.expr(arg).and_then(|value| self.settle(value)));
        let subject = subject.map(|subject| repeatable(subject?, "CASE")).transpose()?;
        let (mut conditions, mut results) = (vec![], vec![]);
        for branch in &case.args {
            let Ast::CaseWhen(branch) = ast(branch)? else { return Err(incomplete()) };
            let test = self.expr(child(&branch.expr)?)?;
            conditions.push(match &subject {
                Some(subject) => self.operator("=", vec![subject.clone(), test])?,
                None => self.coerce(test, &PgType::Bool, "CASE/WHEN")?,
            });
            results.push(self.expr(child(&branch.result)?)?);
        }
        let default = case.defresult.as_deref().map(|default| self.expr(default)).transpose()?;
        // The default comes first when the type is chosen.
        results.insert(0, default.unwrap_or(Scalar::null(PgType::Unknown)));
        let mut results = self.unify(results, "CASE")?;
        let default = results.remove(0);
        without_sets(branches(conditions.into_iter().zip(results), default), "CASE")
    }

    pub(super) fn coalesce(&mut self, values: Vec<Scalar>, construct: &str) -> Result<Scalar> {
        let mut values = self.unify(values, construct)?;
        let last = values.pop().ok_or_else(incomplete)?;
        let values = values
            .into_iter()
            .map(|value| repeatable(value, construct))
            .collect::<Result<Vec<_>>>()?;
        let tested = values.into_iter().map(|value| (value.clone().null_test().negated(), value));
        without_sets(branches(tested, last), construct)
    }

    fn greatest_or_least(&mut self, pick: &pb::MinMaxExpr) -> Result<Scalar> {
        let values = self.exprs(&pick.args)?;
        let values = self.unify(values, "GREATEST or LEAST")?;
        self.check_comparable(&values)?;
        let domain = values.first().and_then(|value| value.domain);
        Ok(compare::extreme(values, pick.op() == pb::MinMaxOp::IsGreatest)?.of_domain(domain))
    }

    pub(super) fn array(&mut self, nodes: &[AstNode], element: Option<&PgType>) -> Result<Scalar> {
        let mut values = vec![];
        for node in nodes {
            values.push(match ast(node)? {
                Ast::AArrayExpr(inner) => {
                    self.deeper(|binder| binder.array(&inner.elements, element))?
                }
                _ => self.expr_for(node, element.unwrap_or(&PgType::Unknown))?,
            });
        }
        if element.is_none() {
            self.check_one_row_type(&values)?;
            values = self.mix_rows(values);
        }
        let nested = values.iter().any(|value| value.ty.element().is_some());
        let mut typed = values.iter().filter(|value| value.ty != PgType::Unknown);
        // PostgreSQL does not take a domain over an array for a row of the array that it makes.
        if nested && typed.all(|value| value.domain.is_some()) {
            return Err(Error::unsupported("an array of a domain that is itself an array"));
        }
        let domain = common_domain(values.iter().map(|value| value.domain));
        let domain = domain.filter(|_| element.is_none());
        let modifier = match (element, domain) {
            (None, None) => coerce::shared_type(&values).map_or(-1, PgType::modifier),
            _ => -1,
        };
        let ty = match element {
            Some(element) if nested => cast::array_of(element)?,
            Some(element) => element.clone(),
            None if values.is_empty() => {
                return Err(
                    SqlState::INDETERMINATE_DATATYPE.error("cannot determine type of empty array")
                );
            }
            None => coerce::common_type(values.iter().map(|value| &value.ty), "ARRAY")?
                .with_modifier(modifier),
        };
        let values =
            values.into_iter().map(|value| self.cast(value, &ty)).collect::<Result<_>>()?;
        Ok(if nested {
            Scalar::call(
                "array",
                |call| call.each_row(|rows| array::stack(rows).map(Value::Array)),
                values,
                ty,
            )
        } else {
            Scalar::total(
                "array",
                |call| call.each_row(|all| Ok(Value::Array(Array::list(all)))),
                values,
                self.array_type(&ty, domain)?.with_modifier(modifier),
            )
        })
    }

    fn indirection(&mut self, access: &pb::AIndirection) -> Result<Scalar> {
        let mut value = self.expr(child(&access.arg)?)?;
        // Straight from a table's row, fields are taken by their aliases.
        if let (Ast::ColumnRef(_), Op::Relabel, PgType::Record(_)) =
            (ast(child(&access.arg)?)?, &value.op, &value.ty)
        {
            value = value.args.remove(0);
        }
        let is_subscript = |node: &AstNode| matches!(node.node, Some(Ast::AIndices(_)));
        for steps in access.indirection.chunk_by(|a, b| is_subscript(a) && is_subscript(b)) {
            let row = to_record(value.clone());
            value = match (names(steps).pop(), &row.ty) {
                (Some(name), PgType::Record(fields)) => {
                    let place = fields.iter().position(|(own, _)| own == name);
                    let place = place.ok_or_else(|| {
                        SqlState::UNDEFINED_COLUMN.error(format!(
                            "could not identify column \"{name}\" in record data type"
                        ))
                    })?;
                    self.field(&value, place)?
                }
                (None, PgType::Array(_)) if is_subscript(&steps[0]) => {
                    self.subscript(value, steps)?
                }
                (None, PgType::Jsonb) if is_subscript(&steps[0]) => {
                    self.json_subscript(value, steps)?
                }
                (_, ty) => {
                    return Err(Error::unsupported(format!("taking apart a value of type {ty}")));
                }
            };
            value = self.untraced(value);
        }
        Ok(value)
    }

    fn json_subscript(&mut self, json: Scalar, steps: &[AstNode]) -> Result<Scalar> {
        steps.iter().try_fold(json, |json, step| match ast(step)? {
            Ast::AIndices(index) if !index.is_slice => {
                let key = self.expr(child(&index.uidx)?)?;
                if ![PgType::Int4, PgType::Text].iter().any(|to| cast::is_implicit(&key.ty, to)) {
                    let message = format!("subscript type {} is not supported", key.ty);
                    return Err(SqlState::DATATYPE_MISMATCH.error(message));
                }
                let key = self.cast(key, &PgType::Text)?;
                let path = |call: &Call| call.each_row(|keys| Ok(Value::Array(Array::list(keys))));
                let path = Scalar::total("array", path, vec![key], cast::array_of(&PgType::Text)?);
                self.with_our_operators(|binder| binder.operator("#>", vec![json, path]))
            }
            _ => Err(SqlState::DATATYPE_MISMATCH.error("jsonb subscript does not support slices")),
        })
    }

    fn subscript(&mut self, array: Scalar, steps: &[AstNode]) -> Result<Scalar> {
        let indices = steps.iter().filter_map(|step| {
            if let Some(Ast::AIndices(index)) = &step.node { Some(index) } else { None }
        });
        array::check_dimensions(steps.len())?;
        let is_slice = indices.clone().any(|index| index.is_slice);
        let ty = array.ty.element().filter(|_| !is_slice).unwrap_or(&array.ty).clone();
        let domain = self.domain_of_elements(&array.ty);
        let mut arguments = vec![array];
        for index in indices {
            let lowest = if index.is_slice { i32::MIN } else { 1 };
            for (bound, default) in [(&index.lidx, lowest), (&index.uidx, i32::MAX)]
                .into_iter()
                .skip((!is_slice).into())
            {
                let bound = bound.as_deref().map(|bound| self.expr(bound)).transpose()?;
                let bound = bound.unwrap_or(Scalar::constant(Value::Int4(default), PgType::Int4));
                arguments.push(self.assign(bound, &PgType::Int4, "a subscript")?);
            }
        }
        if let [array, only] = &mut arguments[..]
            && only.value() == Some(&Value::Int4(1))
        {
            keep_only_first(array);
        }
        Ok(match is_slice {
            true => Scalar::total(
                "slice",
                |call| call.each_row(|all| Ok(array::slice(all))),
                arguments,
                ty,
            ),
            false => Scalar::total(
                "element",
                |call| call.each_row(|all| Ok(array::element(all))),
                arguments,
                ty,
            )
            .of_domain(domain),
        })
    }

    /// To an integer type, from any number.
    pub(super) fn assign(&mut self, value: Scalar, to: &PgType, construct: &str) -> Result<Scalar> {
        match coerce::category(&value.ty) {
            coerce::Category::Number => self.cast(value, to),
            _ => self.coerce(value, to, construct),
        }
    }

    fn collate(&mut self, collate: &pb::CollateClause) -> Result<Scalar> {
        let value = self.expr(child(&collate.arg)?)?;
        if !value.is_collatable() {
            // It had no type when the statement was prepared, and lost the clause as it got one.
            if !self.infers_types && matches!(ast(child(&collate.arg)?)?, Ast::ParamRef(_)) {
                return Ok(value);
            }
            let message = format!("collations are not supported by type {}", value.ty);
            return Err(SqlState::DATATYPE_MISMATCH.error(message));
        }
        let collated = self.named_collation(&names(&collate.collname))?;
        self.names_default_collation |= collated == Collated::Default;
        Ok(value.collate(collated, true))
    }
}

fn branches(pairs: impl Iterator<Item = (Scalar, Scalar)>, default: Scalar) -> Scalar {
    let (ty, domain) = (default.ty.clone(), default.domain);
    let parts = pairs.flat_map(<[Scalar; 2]>::from).chain([default]).collect();
    Scalar::new(Op::Case, parts, ty).of_domain(domain)
}

fn without_sets(scalar: Scalar, construct: &str) -> Result<Scalar> {
    match scalar.has(|op| *op == Op::Unnest) {
        true => Err(Error::unsupported(format!("a set-returning function in {construct}"))),
        false => Ok(scalar),
    }
}

fn constant_of(constant: &pb::AConst) -> Result<Scalar> {
    use pb::a_const::Val;
    Ok(match &constant.val {
        None => Scalar::null(PgType::Unknown),
        Some(Val::Ival(number)) => Scalar::constant(Value::Int4(number.ival), PgType::Int4),
        Some(Val::Boolval(truth)) => Scalar::bool(truth.boolval),
        Some(Val::Sval(text)) => Scalar::constant(Value::Text(text.sval.clone()), PgType::Unknown),
        Some(Val::Fval(number)) => {
            let plain = types::text::plain_numeral(&number.fval)?;
            let number = plain.as_ref().unwrap_or(&number.fval);
            match (number.parse(), number.parse()) {
                (Ok(small), _) => Scalar::constant(Value::Int4(small), PgType::Int4),
                (_, Ok(large)) => Scalar::int8(large),
                _ => literal(Value::Numeric(number.parse::<Numeric>()?), &PgType::NUMERIC),
            }
        }
        Some(Val::Bsval(_)) => return Err(Error::unsupported("a bit string")),
    })
}

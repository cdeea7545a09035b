//! Computes what is constant, skipping the same branches as PostgreSQL so as to fail as it does.

use std::mem::take;

use types::{ColumnBuilder, Result, Value};

use super::{Comparison, Op, Scalar};
use crate::Session;
use crate::functions::{Call, cast, collation, compare};

pub fn fold(scalar: &mut Scalar, session: &Session) -> Result<()> {
    collation::compare_directly(scalar, session);
    match scalar.op {
        Op::And => return fold_junction(scalar, false, session),
        Op::Or => return fold_junction(scalar, true, session),
        Op::Case => return fold_case(scalar, session),
        _ => scalar.args.iter_mut().try_for_each(|arg| fold(arg, session))?,
    }
    if let Op::Inlined(function) = &scalar.op {
        *scalar = function.expanded(take(&mut scalar.args));
        return fold(scalar, session);
    }
    if matches!(scalar.op, Op::Collate { .. }) || collation::is_needless(scalar, session) {
        *scalar = scalar.args.remove(0);
        return Ok(());
    }
    let constants: Option<Vec<&Value>> = scalar.args.iter().map(Scalar::value).collect();
    let has_null = scalar.args.iter().any(|arg| arg.value() == Some(&Value::Null));
    let value = match (&scalar.op, constants.as_deref()) {
        (Op::Call(callee), _) if callee.traits.strict && has_null => Value::Null,
        (Op::Call(callee), Some(values)) if !callee.traits.volatile => {
            let types: Vec<_> = scalar.args.iter().map(|arg| arg.ty.clone()).collect();
            let columns = values.iter().zip(&types).map(|(v, ty)| ColumnBuilder::collect(ty, [*v]));
            let arguments = &columns.collect::<Result<Vec<_>>>()?;
            let call = Call {
                arguments,
                types: &types,
                result: &scalar.ty,
                rows: 1,
                session: session.into(),
            };
            Value::at(&call.run(callee.kernel)?, 0, &scalar.ty)?
        }
        (Op::Relabel, Some([value])) => (*value).clone(),
        (Op::IsNull, Some([value])) => Value::Bool(value.is_null()),
        (Op::Not, Some([Value::Bool(value)])) => Value::Bool(!value),
        (Op::Not, Some([Value::Null])) => Value::Null,
        (Op::Compare(comparison), Some([a, b])) => {
            compare::constants(*comparison, a, b, &scalar.args[0].ty)?
        }
        (Op::Compare(comparison), _) => {
            if !has_null || *comparison == Comparison::NotDistinct {
                compare_before_widening(&mut scalar.args);
                return Ok(());
            }
            Value::Null
        }
        _ => return Ok(()),
    };
    *scalar = Scalar::constant(value, scalar.ty.clone());
    Ok(())
}

/// Compares a column with a constant in the column's own type, so that a scan can prune by it.
fn compare_before_widening(operands: &mut [Scalar]) {
    for (widened, constant) in [(0, 1), (1, 0)] {
        while let Some(value) = operands[constant].value()
            && let Some(narrow) = cast::undo_widening(&operands[widened], value)
        {
            operands[widened] = operands[widened].args.remove(0);
            operands[constant] = Scalar::constant(narrow, operands[widened].ty.clone());
        }
    }
}

fn fold_junction(scalar: &mut Scalar, decisive: bool, session: &Session) -> Result<()> {
    for mut arg in take(&mut scalar.args) {
        fold(&mut arg, session)?;
        match arg.value() {
            Some(Value::Bool(value)) if *value == decisive => {
                *scalar = arg;
                return Ok(());
            }
            Some(Value::Bool(_)) => {}
            Some(Value::Null) if scalar.args.last() == Some(&arg) => {}
            _ if arg.op == scalar.op => scalar.args.append(&mut arg.args),
            _ => scalar.args.push(arg),
        }
    }
    if scalar.args.len() <= 1 {
        *scalar = scalar.args.pop().unwrap_or(Scalar::bool(!decisive));
    } else if let Some(list) = decisive.then(|| as_list(&scalar.args)).flatten() {
        *scalar = Scalar::new(Op::In, list, scalar.ty.clone());
    }
    Ok(())
}

/// The arguments of `In`, for many comparisons of one thing with constants.
fn as_list(alternatives: &[Scalar]) -> Option<Vec<Scalar>> {
    const SHORT: usize = 4;
    let sought = alternatives.first()?.args.first()?;
    let constants = alternatives.iter().map(|one| match (&one.op, &one.args[..]) {
        (Op::Compare(Comparison::Equal), [a, b]) if a == sought && b.value().is_some() => {
            Some(b.clone())
        }
        _ => None,
    });
    let list = std::iter::once(Some(sought.clone())).chain(constants);
    if alternatives.len() > SHORT { list.collect() } else { None }
}

fn fold_case(scalar: &mut Scalar, session: &Session) -> Result<()> {
    let mut parts = take(&mut scalar.args).into_iter();
    while let Some(mut first) = parts.next() {
        fold(&mut first, session)?;
        let Some(mut result) = parts.next() else {
            scalar.args.push(first);
            break;
        };
        if matches!(first.value(), Some(Value::Null | Value::Bool(false))) {
            continue;
        }
        fold(&mut result, session)?;
        if first.value().is_some() {
            scalar.args.push(result);
            break;
        }
        scalar.args.extend([first, result]);
    }
    if scalar.args.len() == 1 {
        *scalar = scalar.args.remove(0);
    }
    Ok(())
}

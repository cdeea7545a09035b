//! Rows that are to be stored in a temporary table.

use super::scope::Field;
use super::*;
use crate::TableColumn;
use crate::functions::{cast, kernel};
use crate::plan::{Collated, Id, Named, Node, Rel};

#[derive(Debug)]
pub struct Assignment {
    pub columns: Vec<TableColumn>,
    /// Where the query's own columns go.
    pub places: Vec<usize>,
    /// Otherwise the query may have fewer.
    pub are_all_given: bool,
    pub defaults: Vec<AstNode>,
    pub target: crate::Revision,
    /// A serial column numbers the rows as they come.
    pub is_numbered: bool,
}

impl Binder<'_> {
    pub fn rows_to_store(&mut self, select: &pb::SelectStmt, to: &Assignment) -> Result<Bound> {
        let filled = Vec::from_iter(to.places.iter().map(|place| &to.columns[*place]));
        let mut bound = match is_bare_values(select) {
            true => self.values(&select.values_lists, &filled)?,
            false => self.query(select)?,
        };
        if to.is_numbered {
            branch_order::check_known(&bound.order)?;
        }
        let given = std::mem::take(&mut bound.fields);
        if given.len() > filled.len() || given.len() < filled.len() && to.are_all_given {
            let message =
                format!("INSERT has {} expressions for {} columns", given.len(), filled.len());
            return Err(SqlState::SYNTAX_ERROR.error(message));
        }
        for (place, column) in to.columns.iter().enumerate() {
            let value = match to.places.iter().zip(&given).find(|it| *it.0 == place) {
                Some((_, field)) => field.value.clone(),
                None => self.expr(&to.defaults[place])?,
            };
            bound
                .fields
                .push(Field { name: column.name.clone(), value: self.stored(value, column)? });
        }
        bound.rel = bound.rel.subqueries(bound.fields.iter_mut().map(|it| &mut it.value))?;
        Ok(bound)
    }

    /// Unlike a cast, an assignment does not cut a text short.
    pub(super) fn stored(&mut self, mut value: Scalar, column: &TableColumn) -> Result<Scalar> {
        let (ty, domain) = (&column.ty, self.domain_of_column(&column.ty, column.domain));
        if value.ty == *ty && value.domain == domain {
            return Ok(value);
        }
        if let PgType::Varchar(Some(length)) | PgType::Bpchar(Some(length)) = ty {
            let fits = kernel!(|call| (text: Text, length: Int8) {
                match text.chars().skip(length as usize).all(|it| it == ' ') {
                    true => text,
                    false => Err(SqlState::STRING_TOO_LONG.error(format!("value too long for type {}({length})", call.result)))?,
                }
            });
            let arguments =
                vec![self.assigned(value, &ty.plain())?, Scalar::int8((*length).into())];
            value = Scalar::call("fits", fits, arguments, ty.plain());
        } else if ty.modifier() >= 0
            && matches!(ty, PgType::Array(_) | PgType::Printed(_))
            && value.value() != Some(&Value::Null)
        {
            return Err(Error::unsupported(format!("assigning to {ty} of a declared length")));
        }
        value = self.assigned(value, ty)?;
        value = cast::reform(value, ty);
        let Some(oid) = domain else { return Ok(value) };
        match self.definitions.types.get(&oid).and_then(|it| Some((it, it.domain.as_ref()?))) {
            Some((user_type, domain)) => self.constrain(value, user_type, domain),
            None => Err(Error::unsupported("assigning to a domain that does not exist here")),
        }
    }

    /// That of a table which is made of a query, and whether its modifier is in doubt.
    pub fn column_for(
        &self,
        Field { name, value }: &Field,
        from: &Rel,
    ) -> Result<(TableColumn, bool)> {
        let refusal = || Error::unsupported(format!("keeping the type or collation of \"{name}\""));
        let collation = match Collated::of(std::slice::from_ref(value)) {
            Collated::Default => None,
            Collated::By(own) => Some((*own).clone()),
            _ => return Err(refusal()),
        };
        let domain = value.domain.or_else(|| self.domain_of_elements(&value.ty));
        if domain == Some(domain::UNKNOWN_DOMAIN) {
            return Err(refusal());
        }
        // A shape that was only inferred does not hold for the rows that come later.
        let ty = value.ty.with_modifier(value.ty.modifier());
        let is_in_doubt = value.ty.modifier() < 0 && may_fold_to_modifier(value, from, false);
        Ok((TableColumn { name: name.clone(), ty, domain, collation }, is_in_doubt))
    }
}

/// PostgreSQL takes a new table's modifiers from the plan, where functions are inlined and constant conditions decided.
fn may_fold_to_modifier(value: &Scalar, from: &Rel, has_folded: bool) -> bool {
    let beneath = |inner: &Scalar, has_folded| {
        cast::same_type(&inner.ty, &value.ty) && may_fold_to_modifier(inner, from, has_folded)
    };
    quota::checkpoint();
    match (&value.op, &value.args[..]) {
        _ if value.ty.modifier() >= 0 => has_folded,
        (Op::Column(id), _) => match &definitions(from, *id)[..] {
            [only] => beneath(only, has_folded),
            // A condition may leave a union only one branch.
            branches => {
                let decides = |it: &Scalar| may_be_decided(it, from);
                branches.iter().any(|it| beneath(it, true))
                    && from.any(&|it| matches!(it, Node::Filter(all) if all.iter().any(decides)))
            }
        },
        (Op::Inlined(function), arguments) => beneath(&function.expanded(arguments.to_vec()), true),
        (Op::Case, parts)
            if has_folded || parts.chunks_exact(2).any(|it| may_be_decided(&it[0], from)) =>
        {
            parts.iter().any(|it| beneath(it, true))
        }
        (Op::Relabel | Op::Collate { .. }, [inner]) => beneath(inner, has_folded),
        (Op::Call(callee), [inner]) if ["cast", "reform", cast::WIDEN].contains(&callee.name) => {
            beneath(inner, has_folded)
        }
        _ => false,
    }
}

/// Whether constants may settle a condition.
fn may_be_decided(condition: &Scalar, from: &Rel) -> bool {
    let mut parts = condition.args.iter();
    let is_decided = |it: &Scalar| may_be_decided(it, from);
    let is_null = |it: &Scalar| it.value() == Some(&Value::Null);
    quota::checkpoint();
    match condition.op {
        Op::Column(id) => definitions(from, id).iter().any(is_decided),
        Op::Inlined(ref function) => {
            parts.clone().any(is_null)
                || parts.all(is_decided)
                || is_decided(&function.expanded(condition.args.clone()))
        }
        Op::Subquery(_) | Op::Aggregate(_) | Op::Window(_) => false,
        // It stays a `CASE` for as long as its first condition does.
        Op::Case => parts.take(1).any(is_decided),
        Op::And | Op::Or => {
            let neutral = Value::Bool(condition.op == Op::And);
            let mut others =
                parts.filter(|it| !is_null(it) && it.value() != Some(&neutral)).peekable();
            others.peek().is_none() || others.any(is_decided)
        }
        _ => parts.clone().any(is_null) || parts.all(is_decided),
    }
}

/// One, or one for each branch of a union. None if it is not computed.
fn definitions(rel: &Rel, column: Id) -> Vec<Scalar> {
    let defines = |it: &&Named| it.column.id == column && it.value.op != Op::Column(column);
    match &rel.node {
        Node::Project(all) if let Some(own) = all.iter().find(defines) => vec![own.value.clone()],
        Node::Union(all) if let Some(place) = all.iter().position(|it| it.id == column) => {
            rel.inputs.iter().map(|branch| branch.columns()[place].scalar()).collect()
        }
        _ => {
            let mut all = rel.inputs.iter().map(|input| definitions(input, column));
            all.find(|it| !it.is_empty()).unwrap_or_default()
        }
    }
}

/// Each of its values is converted to its column's type, and not first to the type that its rows share.
pub fn is_bare_values(select: &pb::SelectStmt) -> bool {
    !select.values_lists.is_empty()
        && select.sort_clause.is_empty()
        && select.limit_count.is_none()
        && select.limit_offset.is_none()
        && select.with_clause.is_none()
}

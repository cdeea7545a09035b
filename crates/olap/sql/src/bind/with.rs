//! `WITH`, recursive or not.

use std::collections::HashSet;

use types::named::Kind;

use super::from::rename;
use super::scope::Field;
use super::*;
use crate::functions::aggregate::Input;
use crate::functions::{cast, compare};
use crate::plan::{Collated, Column, Id, JoinKind, Named, Node, Origin, Rel, SortKey};

pub struct CommonTable {
    pub name: String,
    /// `None` while `WITH RECURSIVE` has made the name visible, and it cannot be read.
    pub bound: Option<Bound>,
}

/// Of a reference to a table that has no `bound` yet.
pub fn unready() -> Error {
    Error::unsupported("this form of recursion among WITH queries")
}

impl Binder<'_> {
    pub(super) fn with(&mut self, with: &pb::WithClause) -> Result<()> {
        let (mut waiting, mut names) = (vec![], HashSet::new());
        for node in &with.ctes {
            let Ast::CommonTableExpr(table) = ast(node)? else { return Err(incomplete()) };
            if table.search_clause.is_some() || table.cycle_clause.is_some() {
                return Err(Error::unsupported("SEARCH or CYCLE"));
            }
            if !names.insert(&table.ctename) {
                return Err(SqlState::DUPLICATE_ALIAS.error(format!(
                    "WITH query name \"{}\" specified more than once",
                    table.ctename
                )));
            }
            if with.recursive {
                self.common_tables.push(CommonTable { name: table.ctename.clone(), bound: None });
            }
            waiting.push(&**table);
        }
        // Under RECURSIVE a query may read one that is written after it, and then waits for that.
        // As in PostgreSQL, the first that can be read changes places with the first that waits.
        for turn in 0..waiting.len() {
            let mut ready = turn;
            loop {
                let before = with.recursive.then(|| self.inferred());
                match (self.common_table(waiting[ready], with.recursive), before) {
                    (Err(error), Some(before))
                        if error == unready() && ready + 1 < waiting.len() =>
                    {
                        self.go_back_to(before);
                        ready += 1;
                    }
                    (outcome, _) => break outcome?,
                }
            }
            waiting.swap(turn, ready);
        }
        Ok(())
    }

    fn common_table(&mut self, table: &pb::CommonTableExpr, may_recur: bool) -> Result<()> {
        let (select, visible) =
            (select_statement(child(&table.ctequery)?)?, self.common_tables.len());
        let recursive = if may_recur { self.recursive(table, select) } else { Ok(None) };
        self.common_tables.truncate(visible);
        let mut bound = recursive?.map_or_else(|| self.source_query(select), Ok)?;
        rename(&mut bound.fields, &table.aliascolnames, &table.ctename)?;
        // Groups are few for the work that they take. Other rows are better made again, for each
        // reader's own filters and joins to cut down.
        if table.ctematerialized() != pb::CteMaterialize::Never
            && bound.rel.any(&|node| matches!(node, Node::Aggregate { .. }))
        {
            bound.rel = bound.rel.shared();
        }
        bound.rel = bound.rel.copyable();
        self.common_tables.push(CommonTable { name: table.ctename.clone(), bound: Some(bound) });
        Ok(())
    }

    /// `None` if it does not refer to itself.
    fn recursive(
        &mut self,
        table: &pb::CommonTableExpr,
        select: &pb::SelectStmt,
    ) -> Result<Option<Bound>> {
        let (pb::SetOperation::SetopUnion, Some(first), Some(step)) =
            (select.op(), &select.larg, &select.rarg)
        else {
            return Ok(None);
        };
        let at_start = self.inferred();
        select.with_clause.iter().try_for_each(|with| self.with(with))?;
        let mut first = self.query(first)?;
        // The step reads an untyped column as text, but a parameter in it has no type until then.
        let mut untyped = vec![];
        for Field { value, .. } in &mut first.fields {
            if value.ty == PgType::Unknown && value.has(|op| matches!(op, Op::Parameter(_))) {
                untyped.push(value.clone());
                *value = value.clone().relabel(PgType::Text);
            }
        }
        let first = self.settled(first)?;
        // Later rows may be of any scale, unless one is declared.
        let declared = |ty: &PgType| if ty.modifier() == -1 { ty.plain() } else { ty.clone() };
        let columns: Vec<Column> =
            first.fields.iter().map(|field| Column::fresh(declared(&field.value.ty))).collect();
        let read = |(field, column): (&Field, &Column)| Field {
            name: field.name.clone(),
            value: Named { column: column.clone(), value: field.value.clone() }.reference(),
        };
        let fields: Vec<Field> = first.fields.iter().zip(&columns).map(read).collect();
        let id = Id::fresh();
        let mut work = Bound {
            rel: Node::WorkTable { id, columns: columns.clone() }.over([]),
            fields: fields
                .iter()
                .map(|it| Field { name: it.name.clone(), value: self.untraced(it.value.clone()) })
                .collect(),
            order: vec![],
        };
        rename(&mut work.fields, &table.aliascolnames, &table.ctename)?;
        self.common_tables.push(CommonTable { name: table.ctename.clone(), bound: Some(work) });
        let step = self.query(step)?;
        if !step.rel.any(&|node| matches!(node, Node::WorkTable { id: own, .. } if *own == id)) {
            self.go_back_to(at_start);
            return Ok(None);
        }
        let later = step.fields.iter().map(|field| &field.value);
        untyped.iter().chain(later).try_for_each(set_operation::check_can_be_typed)?;
        untyped.into_iter().try_for_each(|value| self.settle(value).map(drop))?;

        let is_own_key = |field: &Field| {
            compare::equality_key(field.value.clone()).is_ok_and(|key| key == field.value)
                && *field.value.ty.kind() != Kind::Money
        };
        let is_plain = select.sort_clause.is_empty()
            && select.limit_count.is_none()
            && select.limit_offset.is_none()
            && select.locking_clause.is_empty();
        if !is_plain || !reads_work_once(&step.rel) || !select.all && !fields.iter().all(is_own_key)
        {
            return Err(Error::unsupported("this form of recursive query"));
        }
        self.check_equality(fields.iter().map(|field| &field.value).filter(|_| !select.all))?;
        if step.fields.len() != columns.len() {
            return Err(SqlState::SYNTAX_ERROR
                .error("each UNION query must have the same number of columns"));
        }
        for (old, new) in first.fields.iter().zip(&step.fields) {
            let pair = [old.value.clone(), new.value.clone()];
            if Collated::of(&pair) != Collated::of(&pair[..1]) {
                return Err(SqlState::COLLATION_MISMATCH.error(format!("recursive query \"{}\" has a column whose collation overall is not that in its non-recursive term", table.ctename)));
            }
            let leaves_domain = old.value.domain.is_some()
                && common_domain(pair.iter().map(|value| value.domain)).is_none();
            let (old, new) = (&old.value.ty, &new.value.ty);
            let overall = coerce::common_type([old, new], "UNION")?;
            if leaves_domain
                || !cast::same_type(old, &overall)
                || old.modifier() != -1 && coerce::shared_type(&pair).is_none()
            {
                return Err(SqlState::DATATYPE_MISMATCH.error(format!(
                    "recursive query \"{}\" has a column whose type overall is not that in its non-recursive term",
                    table.ctename
                )));
            }
        }
        let mut sides = vec![];
        for side in [first, step] {
            let mut outputs = vec![];
            for (field, column) in side.fields.into_iter().zip(&columns) {
                let value = self.coerce(field.value, &column.ty, "a recursive query's column")?;
                outputs.push(Named::fresh(cast::reform(value, &column.ty)));
            }
            let is_union =
                matches!(side.order[..], [SortKey { origin: Origin::Branches(_), .. }, ..]);
            let rel = if is_union { side.rel.sort(side.order) } else { side.rel };
            sides.push(rel.project(outputs));
        }
        let (distinct, may_be_cut_short) = (!select.all, Default::default());
        Ok(Some(Bound {
            rel: Node::Recursive { id, columns, distinct, may_be_cut_short }.over(sides),
            fields,
            order: vec![],
        }))
    }
}

/// Whether each round's rows go to one reader, as DataFusion needs, and only through operators that
/// PostgreSQL allows there: not a subquery, an aggregate or the optional side of a join.
fn reads_work_once(step: &Rel) -> bool {
    fn readers(rel: &Rel) -> usize {
        let allowed_inputs = match &rel.node {
            Node::WorkTable { .. } => return 1,
            Node::Shared(_) | Node::Recursive { .. } | Node::Join { kind: JoinKind::Full, .. } => 0,
            Node::Attempt(_) => 0,
            Node::Join { kind, .. } if *kind != JoinKind::Inner => 1,
            Node::Aggregate { keys, aggregates }
                if keys.is_empty() || !aggregates.iter().all(only_shows_key) =>
            {
                0
            }
            _ => rel.inputs.len(),
        };
        let weighed = |(place, input)| readers(input) * if place < allowed_inputs { 1 } else { 2 };
        rel.inputs.iter().enumerate().map(weighed).sum::<usize>().min(2)
    }
    readers(step) == 1
}

fn only_shows_key(aggregate: &Named) -> bool {
    aggregate.value.op == Input::default().first(Scalar::bool(true)).op
}

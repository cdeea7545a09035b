//! What users have defined: domains and collations, which are used, and routines and casts, which
//! must not be mistaken for PostgreSQL's own.

use types::definitions::{DEFAULT_CLASS, Domain, Routine, UserCast, UserType};
use types::named::Kind;

use super::domain::FIRST_USER_OID;
use super::resolve::Syntax;
use super::scope::{Field, Source};
use super::*;
use crate::Query;
use crate::functions::aggregate::is_row;
use crate::functions::text::quote_identifier;
use crate::functions::{Call, Declared, Function, system};
use crate::plan::{Collated, Comparison, Rel};

/// What built-in functions cast their arguments to as they run.
const TEXT_AND_JSON: [PgType; 3] = [PgType::Text, PgType::Json, PgType::Jsonb];

impl<'a> Binder<'a> {
    /// The users' routines that a call might mean, as signatures to choose among.
    pub(super) fn rivals(&self, name: &str, syntax: Syntax) -> Vec<(Function, &'a Routine)> {
        let path = self.schemas("");
        self.signatures(name, |routine| match syntax {
            Syntax::Builtin => false,
            // Its calls were resolved when it was made, and only these may have been chosen.
            _ if self.is_in_view => is_of_citext(routine),
            _ => path.contains(&routine.schema.as_str()),
        })
    }

    pub(super) fn signatures(
        &self,
        name: &str,
        is_seen: impl Fn(&&Routine) -> bool,
    ) -> Vec<(Function, &'a Routine)> {
        let mut rivals = vec![];
        for routine in self.definitions.routines(name).filter(is_seen) {
            let count = routine.parameters.len();
            let declared = |(place, ty): (usize, &Option<PgType>)| match ty {
                Some(ty) if routine.is_variadic && place + 1 == count => {
                    ty.element().map_or(Declared::Any, |ty| Declared::Exact(ty.clone()))
                }
                _ => ty.clone().map_or(Declared::Any, Declared::Exact),
            };
            for given in count.saturating_sub(routine.defaults)..=count {
                let parameters = routine.parameters[..given].iter().enumerate().map(declared);
                let function = Function::expanding(parameters.collect(), Declared::Any, |_, _| {
                    Err(incomplete())
                });
                let variadic = routine.is_variadic && given == count;
                rivals.push((Function { variadic, ..function }, routine));
            }
        }
        rivals
    }

    /// For a function that is known by its name alone.
    pub fn check_no_rival(&self, name: &str) -> Result<()> {
        match self.rivals(name, Syntax::Function).is_empty() {
            true => Ok(()),
            false => Err(Error::unsupported(format!("function {name}, which may be a user's,"))),
        }
    }

    /// Refuses a conversion that a user has defined, or whose function the reader may not call.
    pub(super) fn check_cast(&self, from: &PgType, to: &PgType) -> Result<()> {
        if let (Some(from), Some(to)) = (from.element(), to.element()) {
            self.check_cast(from, to)?;
        }
        if let (PgType::Record(own), Kind::Composite { fields, .. }) = (from, to.kind()) {
            own.iter()
                .zip(fields.iter())
                .try_for_each(|(from, to)| self.check_cast(&from.1, &to.1))?;
        }
        if from.oid() != to.oid() || to.modifier() >= 0 && from != to {
            self.catalog.check_cast(from.oid(), to.oid())?;
        }
        let mut casts = self.definitions.casts.values();
        match casts.any(|cast| cast.target == to.oid() && self.may_be_of(from, cast.source)) {
            true => Err(Error::unsupported(format!("a user's cast from {from} to {to}"))),
            false => Ok(()),
        }
    }

    /// Whether PostgreSQL may take a value to be of that type. Here a whole row is a plain record.
    fn may_be_of(&self, ty: &PgType, oid: u32) -> bool {
        let is_composite = || self.definitions.types.get(&oid).is_some_and(|it| is_row(&it.ty));
        ty.oid() == oid
            || matches!(ty.element().unwrap_or(ty), PgType::Record(_))
                && (is_composite() || self.catalog.is_row_type(oid))
    }

    /// Whether a user's implicit cast may take a value to a parameter. PostgreSQL never chains two casts.
    pub(super) fn may_cast_implicitly(&self, ty: &PgType, wanted: &PgType) -> bool {
        let types = &self.definitions.types;
        let casts = |from: &PgType, is_target: &dyn Fn(u32) -> bool| {
            let mut all = self.definitions.casts.values();
            all.any(|it| it.is_implicit && self.may_be_of(from, it.source) && is_target(it.target))
        };
        // What an opaque domain is based on is not known. An opaque array is in no list, and is named after its elements.
        let (is_opaque, own) = (matches!(wanted, PgType::Opaque(_)), types.get(&wanted.oid()));
        let may_be_any = is_opaque && own.is_some_and(|it| it.domain.is_some());
        let may_be_element = |target: u32| {
            let name = wanted.to_string();
            let mut named = types.values().filter(|it| may_name_array_of(&name, &it.name));
            types.get(&target).is_none() || named.any(|it| it.oid == target || it.domain.is_some())
        };
        casts(ty, &|target| may_be_any || target == wanted.oid())
            || ty.element().is_some_and(|element| match wanted.element() {
                Some(wanted) => self.may_cast_implicitly(element, wanted),
                None if is_opaque && own.is_none() => casts(element, &may_be_element),
                None => casts(element, &|_| may_be_any),
            })
    }

    /// Refuses one of `all` arguments that is not of its parameter's type, if a user's cast could make
    /// PostgreSQL choose another of its own functions, or could be used inside this one.
    pub(super) fn check_no_casts(
        &self,
        function: &str,
        ty: &PgType,
        all: &[&PgType],
    ) -> Result<()> {
        let mut casts = self.definitions.casts.values();
        let is_source = |source| ty.has_part(&|part| self.may_be_of(part, source));
        let converts =
            function == "||" || function.contains("json") || function.starts_with("quote_");
        // PostgreSQL's own functions take a user's type only as the type that their arguments have in common.
        let is_taken = |target| {
            target < FIRST_USER_OID
                || all.iter().any(|other| other.has_part(&|part| self.may_be_of(part, target)))
        };
        let matters = |cast: &UserCast| {
            // A view's calls were resolved when it was made, and its casts are written out.
            let may_be_chosen = cast.is_implicit && !self.is_in_view && is_taken(cast.target);
            may_be_chosen || converts && TEXT_AND_JSON.iter().any(|it| it.oid() == cast.target)
        };
        match casts.any(|cast| matters(cast) && is_source(cast.source)) {
            true => {
                Err(Error::unsupported(format!("{function} of {ty}, which has a user's cast,")))
            }
            false => Ok(()),
        }
    }

    /// Refuses any value that may be printed or compared otherwise in this database.
    pub(super) fn check_value(&self, ty: &PgType) -> Result<()> {
        self.check_money(ty).and_then(|()| self.check_no_class(ty))
    }

    /// Sorting, grouping and the functions of arrays and rows name no operator, and go by a type's default class.
    pub(super) fn check_no_class(&self, ty: &PgType) -> Result<()> {
        let is_of = |part: &PgType, oid: u32| match part {
            // It is never compared here.
            PgType::Json => false,
            _ if part.oid() == oid => true,
            _ => matches!(part, PgType::Record(_)) && self.catalog.is_row_type(oid),
        };
        let mut classes = self.definitions.operators.named("", DEFAULT_CLASS);
        match classes.any(|class| ty.has_part(&|part| is_of(part, class.oid))) {
            true => {
                Err(Error::unsupported(format!("{ty}, which may have a user's operator class,")))
            }
            false => Ok(()),
        }
    }

    fn check_money(&self, ty: &PgType) -> Result<()> {
        let locale = self.session.settings.get("lc_monetary").map_or("C", String::as_str);
        let is_known = types::named::Money::is_as_in(locale);
        match !is_known && ty.has_part(&|part| *part.kind() == Kind::Money) {
            true => Err(Error::unsupported(format!("money under lc_monetary \"{locale}\""))),
            false => Ok(()),
        }
    }

    pub(super) fn named_collation(&self, path: &[&str]) -> Result<Collated> {
        let (schema, name) = match path {
            ["default"] | ["pg_catalog", "default"] => return Ok(Collated::Default),
            [.., schema, name] => (*schema, *name),
            _ => ("", *path.last().ok_or_else(incomplete)?),
        };
        let mut schemas = self.schemas(schema).into_iter();
        let found = schemas.find_map(|schema| self.definitions.collation(schema, name));
        found.map(Collated::from).ok_or_else(|| {
            let message = format!("collation \"{name}\" for encoding \"UTF8\" does not exist");
            SqlState::UNDEFINED_OBJECT.error(message)
        })
    }

    /// Checks a value that has a domain's base type.
    pub(super) fn constrain(
        &mut self,
        value: Scalar,
        to: &UserType,
        domain: &Domain,
    ) -> Result<Scalar> {
        let mut value = repeatable(value, "a cast to a domain")?;
        if let Some(collation) = domain.collation.clone() {
            value = value.collate(collation.into(), false);
        }
        // A check goes by the collation of the type under its domain, and names it unless that is the default.
        let tested = match value.is_collatable() {
            true => value.clone().collate(Collated::Default, false),
            false => value.clone(),
        };
        let mut violations = vec![];
        for (place, check) in domain.checks.iter().enumerate() {
            let refusal =
                |construct| Error::unsupported(format!("{construct}, in the domain {},", to.name));
            let sql = format!("SELECT WHERE {}", check.as_ref().map_err(refusal)?);
            if !sql.contains("VALUE COLLATE") && self.may_inherit_collation(to, domain, place) {
                return Err(refusal(&"a check under an unknown collation".to_owned()));
            }
            let query = Query::parse(&sql)?;
            let mut inside = self.for_stored_sql(self.catalog);
            let fields = vec![Field { name: "value".to_owned(), value: tested.clone() }];
            inside.scope().sources.push(Source { fields, ..Source::default() });
            let holds = inside.condition(child(&query.tree().where_clause)?, "CHECK")?;
            violations.push(holds.compare(Comparison::NotDistinct, Scalar::bool(false)));
        }
        let name = Scalar::constant(Value::Text(to.name.clone()), PgType::Text);
        let arguments = vec![value, name, Scalar::bool(domain.is_not_null), Scalar::or(violations)];
        let checked = Scalar::call("domain", check_domain, arguments, to.ty.clone());
        Ok(checked.of_domain(Some(to.oid)))
    }

    /// Whether the type under the check at that place may have a collation. An older cut's check does not say.
    fn may_inherit_collation(&self, to: &UserType, domain: &Domain, place: usize) -> bool {
        let others =
            self.definitions.types.values().filter(|it| it.oid != to.oid && it.ty == to.ty);
        let is_under =
            |it: &Domain| it.collation.is_some() && domain.checks[..place].starts_with(&it.checks);
        to.ty.has_part(&|it| *it == PgType::Name) || others.flat_map(|it| &it.domain).any(is_under)
    }

    /// `pg_typeof`.
    pub(super) fn type_of(&self, value: Scalar) -> Result<Scalar> {
        let ty = value.ty.element().unwrap_or(&value.ty);
        let types = &self.definitions.types;
        let domain = value.domain.or_else(|| self.domain_of_elements(&value.ty));
        if matches!(ty, PgType::Record(_)) || domain.is_some_and(|oid| types.get(&oid).is_none()) {
            return Err(Error::unsupported("pg_typeof of a row, or of what may be of a domain,"));
        }
        let oid = domain.unwrap_or(ty.oid());
        let name = match types.get(&oid) {
            Some(own) => {
                let is_taken = |schema: &str| match schema {
                    "pg_catalog" => PgType::builtin_named(&own.name).is_some(),
                    _ => self.definitions.user_type(schema, &own.name).is_some(),
                };
                let is_array = value.ty.element().is_some() && value.domain.is_none();
                self.display_name(&own.schema, &own.name, is_taken)
                    + if is_array { "[]" } else { "" }
            }
            None => value.ty.to_string().replace("varbit", "bit varying"),
        };
        Ok(system::type_named(value, name))
    }

    /// An object's name, with its schema unless the search path leads to it.
    pub(super) fn display_name(
        &self,
        schema: &str,
        name: &str,
        is_taken: impl Fn(&str) -> bool,
    ) -> String {
        // PostgreSQL goes by the path under which each row is computed.
        self.session.read_settings().insert("search_path".to_owned());
        match self.schemas("").into_iter().find(|schema| is_taken(schema)) {
            Some(first) if first == schema => quote_identifier(self.session.into(), name),
            _ => format!(
                "{}.{}",
                quote_identifier(self.session.into(), schema),
                quote_identifier(self.session.into(), name)
            ),
        }
    }
}

/// PostgreSQL puts underscores before the element's name, and may cut it short or add a number. Nobody can rename it.
fn may_name_array_of(array: &str, element: &str) -> bool {
    const WHOLE_NAME_BYTES_MAX: usize = 56;
    array.len() > WHOLE_NAME_BYTES_MAX
        || array.trim_start_matches('_').starts_with(element.trim_start_matches('_'))
}

/// Refuses a plan with a `citext` that is not ordered and hashed as the extension has it.
pub fn check_citext(rel: &Rel, known: &Definitions) -> Result<()> {
    let is_altered = |ty: &PgType| {
        let orders = |it: &Routine| {
            it.is_of_citext && it.parameters.iter().flatten().any(|own| own.oid() == ty.oid())
        };
        *ty.kind() == Kind::CaseInsensitive && !known.routines("citext_cmp").any(orders)
    };
    match rel.any_scalar(&|it| it.any(&mut |part| part.ty.has_part(&is_altered))) {
        true => Err(Error::unsupported("citext, whose operator classes have been altered,")),
        false => Ok(()),
    }
}

/// The catalog's word is not enough: one from an older version's cut went by the type's name alone.
pub(super) fn is_of_citext(routine: &Routine) -> bool {
    let mut types = routine.parameters.iter().flatten();
    routine.is_of_citext && types.any(|ty| *ty.kind() == Kind::CaseInsensitive)
}

/// Of a value, its domain's name, whether that forbids nulls, and whether a check has failed.
fn check_domain(call: &Call) -> Result<datafusion::arrow::array::ArrayRef> {
    call.each_row(|mut arguments| match &arguments[..] {
        [Value::Null, Value::Text(name), Value::Bool(true), _] => {
            Err(SqlState::NOT_NULL_VIOLATION
                .error(format!("domain {name} does not allow null values")))
        }
        [_, Value::Text(name), _, Value::Bool(true)] => Err(SqlState::CHECK_VIOLATION
            .error(format!("value for domain {name} violates check constraint"))),
        _ => Ok(arguments.remove(0)),
    })
}

//! Chooses among a function's or an operator's signatures, as chapter 10 of PostgreSQL's manual says.

use types::definitions::Provider;
use types::{Error, PgType, Result, SqlState, Value};

use super::Binder;
use super::coerce::{Category, category, common_type, is_preferred};
use super::domain::{UNKNOWN_DOMAIN, common_domain};
use super::user_defined::is_of_citext;
use crate::functions::aggregate::is_row;
use crate::functions::collator::Collator;
use crate::functions::text::letters;
use crate::functions::{Body, Declared, Function, TABLE, cast, collation};
use crate::plan::{Callee, Collated, Op, Scalar};

/// What gives PostgreSQL's answer under a collation that calls different bytes equal, or under two.
const ANY_COLLATION: [&str; 27] = [
    "=",
    "<>",
    "<",
    "<=",
    ">",
    ">=",
    "min",
    "max",
    "count",
    "array_agg",
    "string_agg",
    "unnest",
    "||",
    "concat",
    "concat_ws",
    "length",
    "char_length",
    "lower",
    "upper",
    "initcap",
    "left",
    "right",
    "substr",
    "btrim",
    "md5",
    "format",
    "pg_typeof",
];

/// A function, with arguments of the types that it takes.
pub struct Resolved {
    pub name: &'static str,
    pub function: Function,
    pub arguments: Vec<Scalar>,
    pub result: PgType,
    /// What its polymorphic types stand for.
    pub element: PgType,
    /// That of its result.
    pub domain: Option<u32>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Syntax {
    Function,
    Operator,
    /// A name in `pg_catalog`, which no user's routine can stand in for.
    Builtin,
}

impl Binder<'_> {
    pub(super) fn operator(&mut self, name: &str, operands: Vec<Scalar>) -> Result<Scalar> {
        self.resolve(name, operands, Syntax::Operator)?.call()
    }

    pub(super) fn function(&mut self, name: &str, arguments: Vec<Scalar>) -> Result<Scalar> {
        self.resolve(name, arguments, Syntax::Builtin)?.call()
    }

    /// An untyped literal is text if any signature has that in its place.
    pub fn check_call(&self, name: &str, arguments: &[Scalar]) -> Result<()> {
        let oid = |it: &Scalar| if it.ty == PgType::Unknown { &PgType::Text } else { &it.ty }.oid();
        self.catalog.check_call(name, &Vec::from_iter(arguments.iter().map(oid)))
    }

    pub(super) fn resolve(
        &mut self,
        name: &str,
        given: Vec<Scalar>,
        syntax: Syntax,
    ) -> Result<Resolved> {
        let types: Vec<&PgType> = given.iter().map(|argument| &argument.ty).collect();
        let describe = || {
            let types: Vec<String> = types.iter().map(ToString::to_string).collect();
            match (syntax, &types[..]) {
                (Syntax::Operator, [left, right]) => format!("operator {left} {name} {right}"),
                (Syntax::Operator, _) => format!("operator {name} {}", types.concat()),
                _ => format!("function {name}({})", types.join(", ")),
            }
        };
        // It would be computed later, for the statement's session.
        if self.has_own_session && super::sql_function::reads_own_session(name, &given) {
            return Err(Error::unsupported(format!(
                "{name}, in a function with its own role or path,"
            )));
        }
        let table = crate::functions::Table::of(self.session.zone.style.version);
        let (builtin, candidates) = table.named(name).unwrap_or_default();
        let rivals = self.rivals(name, syntax);
        let chosen = choose(rivals.iter().map(|(it, _)| it).chain(candidates), &types, syntax);
        let refusal = || Error::unsupported(format!("{}, which may be a user's,", describe()));
        if self.may_pass_over(&rivals, &chosen, &types) {
            return Err(refusal());
        }
        let is_chosen = |function: &Function| chosen.iter().any(|it| std::ptr::eq(*it, function));
        if let Some((function, routine)) = rivals.iter().find(|(it, _)| is_chosen(it)) {
            let refusal = refusal();
            let is_known = is_of_citext(routine) && chosen.len() == 1;
            let known = is_known.then(|| self.of_citext(name, function, given)).transpose()?;
            return known.flatten().ok_or(refusal);
        }
        if candidates.is_empty() {
            return Err(Error::unsupported(describe()));
        }
        let mut declared = chosen.first().into_iter().flat_map(|function| parameters(function));
        for ty in &types {
            if !declared.next().and_then(exact).is_some_and(|wanted| cast::same_type(ty, &wanted)) {
                self.check_no_casts(name, ty, &types)?;
            }
        }
        let name = builtin;
        let function = match chosen[..] {
            [only] if !is_ambiguous_among_others(name, &types) => only,
            [] if is_surely_undefined(name, &types) => {
                return Err(
                    SqlState::UNDEFINED_FUNCTION.error(format!("{} does not exist", describe()))
                );
            }
            [] => return Err(Error::unsupported(describe())),
            _ => {
                return Err(
                    SqlState::AMBIGUOUS_FUNCTION.error(format!("{} is not unique", describe()))
                );
            }
        };
        // What takes any enum does not take a domain over one.
        let is_no_enum = |(declared, argument): (&Declared, &Scalar)| {
            matches!(
                (declared, &argument.ty),
                (Declared::Enum | Declared::Constructed, PgType::Enum(_))
            ) && argument.domain.is_some_and(|domain| domain != UNKNOWN_DOMAIN)
        };
        if parameters(function).zip(&given).any(is_no_enum) {
            return Err(SqlState::UNDEFINED_FUNCTION
                .error(format!("{} does not exist for a domain over that type", describe())));
        }
        if syntax == Syntax::Operator && !self.are_operators_ours {
            // Beside a typed operand, an untyped literal is first taken to be of the same type.
            let known = types.iter().find(|ty| ***ty != PgType::Unknown).unwrap_or(&&PgType::Text);
            let oid = |ty: &&PgType| if **ty == PgType::Unknown { known } else { ty }.oid();
            self.catalog.check_call(name, &Vec::from_iter(types.iter().map(oid)))?;
        }
        let knows_only_ascii = self.knows_only_ascii(name, function, &given)?;
        let element = element_type(function, &types).unwrap_or(PgType::Text);
        let alike = parameters(function).zip(&given).filter_map(|(declared, argument)| {
            let is_array = *declared == Declared::Constructed && argument.ty.element().is_some();
            (is_array || matches!(declared, Declared::Element | Declared::AnyArray))
                .then_some(argument)
        });
        self.check_one_row_type(alike)?;
        if super::row::COMPARING.split(' ').any(|it| it == name) {
            self.check_comparable(&given)?;
        }
        let typed = parameters(function).zip(&given).filter(|(_, it)| it.ty != PgType::Unknown);
        let domain = common_domain(typed.filter_map(|(declared, argument)| match declared {
            Declared::Element => Some(argument.domain),
            Declared::AnyArray => Some(self.domain_of_elements(&argument.ty)),
            _ => None,
        }));
        let is_its_array = |ty: &&&PgType| {
            ty.element().is_some_and(|own| cast::same_type(own, &element))
                && self.domain_of_elements(ty) == domain
        };
        let array = match types.iter().find(is_its_array) {
            None if domain.is_some() && function.result == Declared::AnyArray => {
                Some(self.array_type(&element, domain)?)
            }
            found => found.map(|ty| ty.plain()),
        };
        let actual = |declared: &Declared| match (declared, &array) {
            (Declared::AnyArray, Some(array)) => Ok(array.clone()),
            _ => concrete(declared, &element),
        };
        let result = actual(&function.result)?;
        let mut arguments = vec![];
        for (argument, declared) in given.into_iter().zip(parameters(function)) {
            arguments.push(match declared {
                _ if name == "pg_typeof" => {
                    self.leave_untyped(&argument);
                    argument
                }
                // That gives a parameter no type, and the statement fails unless something else does.
                Declared::Any
                    if argument.ty == PgType::Unknown
                        && argument.has(|op| matches!(op, Op::Parameter(_))) =>
                {
                    self.leave_untyped(&argument);
                    argument.relabel(PgType::Text)
                }
                Declared::Any | Declared::NonArray | Declared::Record => self.settle(argument)?,
                Declared::Element if let (PgType::Unknown, Some(to)) = (&argument.ty, domain) => {
                    let value = self.cast(argument, &element)?;
                    self.enter_domain(value, to)?
                }
                _ if knows_only_ascii => {
                    letters::only_ascii(self.cast(argument, &actual(declared)?)?)
                }
                _ => self.cast(argument, &actual(declared)?)?,
            });
        }
        let domain = domain.filter(|_| function.result == Declared::Element);
        Ok(Resolved { name, function: function.clone(), arguments, result, element, domain })
    }

    /// Whether a function agrees with PostgreSQL only on ASCII, under its arguments' collation.
    fn knows_only_ascii(&self, name: &str, function: &Function, given: &[Scalar]) -> Result<bool> {
        let collated = Collated::checked(given)?;
        let refusal = || Error::unsupported(format!("{name} under this collation"));
        let is_plain = collated.is_deterministic() && collated != Collated::Conflict;
        if !is_plain && !ANY_COLLATION.contains(&name) && !name.contains("json") {
            return Err(refusal());
        }
        if !function.collated || !given.iter().any(Scalar::is_collatable) {
            return Ok(false);
        }
        let collation = collation::known(&collated)?.unwrap_or(&self.session.collation);
        let has_classes = match (name, given.last().and_then(Scalar::value)) {
            ("~" | "!~", Some(Value::Text(it))) => {
                ["\\", "[:", "(?"].iter().any(|mark| it.contains(mark))
            }
            _ => true,
        };
        match &collation.provider {
            _ if name == "width_bucket" && !collation.sorts_by_bytes() => Err(refusal()),
            _ if !has_classes => Ok(false),
            _ if !Collator::new(collation, self.session.into())?.has_usual_ascii() => {
                Err(refusal())
            }
            Provider::Libc { ctype, .. } => Ok(["C", "POSIX"].contains(&ctype.as_str())),
            // Symbols such as `=` are no punctuation there.
            Provider::BuiltIn { locale } if locale != "C.UTF-8" && !name.contains("~~") => {
                Err(refusal())
            }
            Provider::Icu { .. } | Provider::BuiltIn { .. } => Ok(true),
        }
    }

    /// A call of one of the extension's routines, if it is among those that we have.
    fn of_citext(
        &mut self,
        name: &str,
        own: &Function,
        given: Vec<Scalar>,
    ) -> Result<Option<Resolved>> {
        let mut arguments = vec![];
        for (argument, declared) in given.into_iter().zip(&own.parameters) {
            arguments.push(self.cast(argument, &concrete(declared, &PgType::Text)?)?);
        }
        if !self.are_operators_ours {
            self.check_call(&format!("citext {name}"), &arguments)?;
        }
        if matches!(name, "~" | "!~" | "~~" | "!~~" | "~*" | "!~*" | "~~*" | "!~~*") {
            let texts = arguments.into_iter().map(|argument| argument.relabel(PgType::Text));
            let name = format!("{}*", name.trim_end_matches('*'));
            return self.resolve(&name, texts.collect(), Syntax::Builtin).map(Some);
        }
        // The comparisons, `min` and `max` go by keys, as they do for an enum.
        let (name, candidates) = TABLE.named(name).unwrap_or_default();
        let generic = candidates.iter().find(|it| it.parameters.contains(&Declared::Constructed));
        let Some(function) = generic.cloned() else { return Ok(None) };
        let element = arguments[0].ty.clone();
        let result = concrete(&function.result, &element)?;
        Ok(Some(Resolved { name, function, arguments, result, element, domain: None }))
    }
}

impl Resolved {
    pub fn call(self) -> Result<Scalar> {
        let Resolved { name, function, arguments, result, .. } = self;
        match function.body {
            Body::Kernel(kernel) => Ok(Scalar::new(
                Op::Call(Callee::new(name, kernel, function.traits)),
                arguments,
                result,
            )),
            Body::Expansion(expand) => expand(arguments, &result),
            Body::Aggregate(_) => Err(Error::internal(format!("{name} is an aggregate"))),
        }
    }
}

pub fn concrete(declared: &Declared, element: &PgType) -> Result<PgType> {
    match declared {
        Declared::Exact(ty) => Ok(ty.clone()),
        Declared::Named(oid) => PgType::builtin(*oid, -1).ok_or_else(super::incomplete),
        Declared::ArrayOf(ty) => cast::array_of(ty),
        Declared::AnyArray => cast::array_of(element),
        _ => Ok(element.clone()),
    }
}

/// The table has all of these for the types that are computed on, so PostgreSQL has no more.
fn is_surely_undefined(name: &str, types: &[&PgType]) -> bool {
    let complete =
        ["=", "<>", "<", "<=", ">", ">=", "+", "*", "/", "%", "sum", "avg", "min", "max", "round"];
    let is_foreign = |ty: &&PgType| {
        matches!(ty, PgType::Printed(_) | PgType::Record(_) | PgType::TimeTz(_) | PgType::Unknown)
    };
    complete.contains(&name) && !types.iter().any(is_foreign)
}

/// PostgreSQL has these for types that we do not compute on too, and so cannot choose.
fn is_ambiguous_among_others(name: &str, types: &[&PgType]) -> bool {
    matches!(
        (name, types),
        ("trunc" | "array_agg", [PgType::Unknown])
            | ("@>" | "<@" | "?|", [PgType::Unknown, PgType::Unknown])
    )
}

pub(super) fn parameters(function: &Function) -> impl Iterator<Item = &Declared> {
    let repeated = function.parameters.last().filter(|_| function.variadic);
    function.parameters.iter().chain(repeated.into_iter().cycle())
}

pub(super) fn exact(declared: &Declared) -> Option<PgType> {
    matches!(declared, Declared::Exact(_) | Declared::Named(_) | Declared::ArrayOf(_))
        .then(|| concrete(declared, &PgType::Text).ok())?
}

fn element_type(function: &Function, types: &[&PgType]) -> Option<PgType> {
    let elements = parameters(function).zip(types).filter_map(|(declared, ty)| match declared {
        Declared::Element | Declared::Constructed | Declared::Enum => Some(*ty),
        Declared::AnyArray => ty.element(),
        _ => None,
    });
    let elements: Vec<&PgType> = elements.filter(|ty| **ty != PgType::Unknown).collect();
    let common = common_type(elements.iter().copied(), "argument").ok()?;
    let arrays = parameters(function).zip(types).filter(|(it, _)| **it == Declared::AnyArray);
    let mut arrays = arrays.map(|(_, ty)| *ty).filter(|ty| **ty != PgType::Unknown);
    let first = arrays.next().filter(|_| function.alike);
    if first.is_some_and(|first| arrays.any(|ty| ty.oid() != first.oid())) {
        return None;
    }
    let is_strict = function.alike || function.parameters.contains(&Declared::Constructed);
    let differs = |ty: &&PgType| ty.plain() != common;
    (!is_strict || !elements.is_empty() && !elements.iter().any(differs)).then_some(common)
}

/// In PostgreSQL such a function is polymorphic, and so needs a range whose type is known.
pub(super) fn takes_range(function: &Function) -> bool {
    function.alike && function.parameters.iter().any(|it| matches!(it, Declared::Named(_)))
}

pub(super) fn accepts(function: &Function, types: &[&PgType]) -> bool {
    let takes_range = takes_range(function);
    let fits = |(declared, ty): (&Declared, &&PgType)| match declared {
        Declared::Record => is_row(ty),
        _ if **ty == PgType::Unknown => true,
        Declared::AnyArray => ty.element().is_some(),
        Declared::Enum => matches!(ty, PgType::Enum(_)),
        Declared::NonArray => ty.element().is_none(),
        Declared::Constructed => matches!(ty, PgType::Enum(_) | PgType::Array(_)) || is_row(ty),
        Declared::Element | Declared::Any => true,
        Declared::Named(_) => exact(declared).is_some_and(|wanted| cast::is_implicit(ty, &wanted)),
        Declared::Exact(wanted) if takes_range => cast::same_type(ty, wanted),
        Declared::Exact(wanted) => cast::is_implicit(ty, wanted),
        Declared::ArrayOf(wanted) => ty.element().is_some_and(|own| cast::is_implicit(own, wanted)),
    };
    takes_so_many(function, types.len())
        && parameters(function).zip(types).all(fits)
        && (takes_range || element_type(function, types).is_some())
        && (!takes_range || types.iter().any(|ty| category(ty) == Category::Range))
}

pub(super) fn takes_so_many(function: &Function, given: usize) -> bool {
    given == function.parameters.len() || function.variadic && given > function.parameters.len()
}

/// Keeps the candidates with the highest score.
fn keep_best(candidates: &mut Vec<&Function>, score: impl Fn(&Function) -> usize) {
    let best = candidates.iter().map(|function| score(function)).max();
    candidates.retain(|function| Some(score(function)) == best);
}

pub fn choose<'a>(
    all: impl Iterator<Item = &'a Function>,
    types: &[&PgType],
    syntax: Syntax,
) -> Vec<&'a Function> {
    let count =
        |function: &Function, types: &[&PgType], test: &dyn Fn(&PgType, &PgType) -> bool| {
            let pairs = parameters(function).zip(types);
            pairs
                .filter(|(declared, ty)| exact(declared).is_some_and(|wanted| test(ty, &wanted)))
                .count()
        };
    let mut candidates: Vec<&Function> = all.filter(|f| accepts(f, types)).collect();
    let mut known = types.iter().filter(|ty| ***ty != PgType::Unknown);
    let sole_type = known.next().filter(|first| known.all(|ty| cast::same_type(ty, first)));
    let all_alike = sole_type.map(|ty| vec![*ty; types.len()]);
    if let (Syntax::Operator, Some(alike)) = (syntax, &all_alike)
        && let Some(found) =
            candidates.iter().find(|f| count(f, alike, &cast::same_type) == types.len())
    {
        return vec![found];
    }

    keep_best(&mut candidates, |function| count(function, types, &cast::same_type));
    let is_good = |ty: &PgType, wanted: &PgType| {
        cast::same_type(ty, wanted) || is_preferred(wanted) && category(ty) == category(wanted)
    };
    keep_best(&mut candidates, |function| count(function, types, &is_good));
    if let Some(narrowed) = by_category_of_unknowns(&candidates, types) {
        candidates = narrowed;
    }
    if let Some(alike) = all_alike.filter(|_| candidates.len() > 1)
        && let [only] = candidates.iter().filter(|f| accepts(f, &alike)).collect::<Vec<_>>()[..]
    {
        return vec![only];
    }
    candidates
}

/// An untyped literal is a string if any candidate takes one, or else what they all agree on.
fn by_category_of_unknowns<'a>(
    candidates: &[&'a Function],
    types: &[&PgType],
) -> Option<Vec<&'a Function>> {
    let mut kept = candidates.to_vec();
    for place in (0..types.len()).filter(|place| *types[*place] == PgType::Unknown) {
        let kind = |function: &Function| {
            let wanted = parameters(function).nth(place).and_then(exact);
            wanted.map_or((Category::Pseudo, false), |ty| (category(&ty), is_preferred(&ty)))
        };
        let kinds: Vec<_> = candidates.iter().map(|function| kind(function)).collect();
        let chosen = match kinds.first()?.0 {
            _ if kinds.iter().any(|kind| kind.0 == Category::String) => Category::String,
            first if kinds.iter().all(|kind| kind.0 == first) => first,
            _ => return None,
        };
        let wanted = (chosen, kinds.contains(&(chosen, true)));
        kept.retain(|function| kind(function) == wanted);
    }
    Some(kept).filter(|kept| !kept.is_empty())
}

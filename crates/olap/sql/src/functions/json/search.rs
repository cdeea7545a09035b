//! Follows an SQL/JSON path through a `jsonb`.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::rc::Rc;

use types::text::Json;
use types::{Array, Error, Result, SqlState, Value};

use super::invalid_parameter;
use super::path::{Expression, Index, Path, Predicate, Start, Step};
use crate::functions::memo::Memo;
use crate::functions::{Table, functions};

/// Each function may be given variables, and be told to keep silent about errors of structure.
macro_rules! searches {
    ($table:ident; $($(#[$attribute:ident])? $name:literal -> $result:ident = $body:ident;)+) => {
        functions! { $table, call; $(
            $(#[$attribute])? $name(json: Jsonb, path: JsonPath) -> $result =
                $body(search(json, path, "{}")?, false)?;
            $(#[$attribute])? $name(json: Jsonb, path: JsonPath, variables: Jsonb) -> $result =
                $body(search(json, path, variables)?, false)?;
            $(#[$attribute])? $name(json: Jsonb, path: JsonPath, variables: Jsonb, silent: Bool)
                -> $result = $body(search(json, path, variables)?, silent)?;
        )+}
    };
}

pub fn register(table: &mut Table) {
    searches! { table;
        #[set] "jsonb_path_query" -> Jsonb = each;
        "jsonb_path_query_array" -> Jsonb = all;
        "jsonb_path_query_first" -> Jsonb = first;
        "jsonb_path_exists" -> Bool = exists;
        "jsonb_path_match" -> Bool = truth;
    }
    functions! { table, call;
        "@?"(json: Jsonb, path: JsonPath) -> Bool = exists(search(json, path, "{}")?, true)?;
        "@@"(json: Jsonb, path: JsonPath) -> Bool = truth(search(json, path, "{}")?, true)?;
    }
}

/// What was found, up to the first error of structure.
struct Found {
    items: Vec<Json>,
    failure: Option<Error>,
}

impl Found {
    fn items(self, silent: bool) -> Result<Vec<Json>> {
        self.failure.filter(|_| !silent).map_or(Ok(self.items), Err)
    }
}

fn each(found: Found, silent: bool) -> Result<Array> {
    Ok(Array::list(found.items(silent)?.iter().map(|it| Value::Text(it.to_string())).collect()))
}

fn all(found: Found, silent: bool) -> Result<String> {
    Ok(Json::Array(found.items(silent)?).to_string())
}

fn first(found: Found, silent: bool) -> Result<Option<String>> {
    Ok(found.items(silent)?.first().map(Json::to_string))
}

fn exists(found: Found, silent: bool) -> Result<Option<bool>> {
    let is_known = found.failure.is_none();
    Ok(Some(!found.items(silent)?.is_empty()).filter(|_| is_known))
}

fn truth(found: Found, silent: bool) -> Result<Option<bool>> {
    match found.items(silent)?[..] {
        [Json::Bool(truth)] => Ok(Some(truth)),
        [Json::Null] => Ok(None),
        _ if silent => Ok(None),
        _ => Err(SqlState(*b"22038").error("single boolean result is expected")),
    }
}

fn search(json: &str, path: &str, variables: &str) -> Result<Found> {
    thread_local!(static PARSED: Memo<Path> = const { Memo::new() });
    let path: Rc<Path> = PARSED.with(|parsed| parsed.get(path, (), || Path::parse(path)))?;
    let (root, Json::Object(variables)) = (&json.parse()?, &variables.parse()?) else {
        return Err(invalid_parameter("\"vars\" argument is not an object"));
    };
    let mut items = vec![];
    let search = Search { root, variables, is_lax: path.is_lax };
    match search.evaluate(&path.body, root, &mut items) {
        Err(error) if !is_of_structure(&error) => Err(error),
        outcome => Ok(Found { items, failure: outcome.err() }),
    }
}

/// A lax path has none of these.
fn is_of_structure(error: &Error) -> bool {
    error.code.as_str().starts_with("2203")
}

struct Search<'a> {
    root: &'a Json,
    variables: &'a [(String, Json)],
    is_lax: bool,
}

impl Search<'_> {
    fn evaluate(&self, expression: &Expression, current: &Json, out: &mut Vec<Json>) -> Result<()> {
        let (start, steps) = match expression {
            Expression::Items(start, steps) => (start, steps),
            Expression::Test(test) => {
                return self
                    .test(test, current)
                    .map(|it| out.push(it.map_or(Json::Null, Json::Bool)));
            }
        };
        let start = match start {
            Start::Root => self.root,
            Start::Current => current,
            Start::Literal(value) => value,
            Start::Variable(name) => member(self.variables, name).ok_or_else(|| {
                Error::unsupported(format!("a JSON path whose variable \"{name}\" is not given"))
            })?,
        };
        self.follow(steps, start, self.is_lax, out)
    }

    /// If it `unwraps`, a step that does not apply to an array is applied to its elements.
    fn follow(
        &self,
        steps: &[Step],
        item: &Json,
        unwraps: bool,
        out: &mut Vec<Json>,
    ) -> Result<()> {
        quota::checkpoint();
        let [step, rest @ ..] = steps else {
            out.push(item.clone());
            return Ok(());
        };
        let misfit =
            |code, needed| match self.is_lax {
                true => Ok(()),
                false => Err(SqlState::parse(code)
                    .error(format!("a strict JSON path does not find {needed}"))),
            };
        let elements = match item {
            Json::Array(elements) => Some(&elements[..]),
            _ => self.is_lax.then_some(std::slice::from_ref(item)),
        };
        let mut next = |item: Cow<Json>| self.follow(rest, &item, self.is_lax, out);
        let mut each = |items: &mut dyn Iterator<Item = &Json>| {
            Iterator::try_for_each(&mut { items }, |item| next(Cow::Borrowed(item)))
        };
        match (step, item, elements) {
            (Step::Member(_) | Step::AllMembers | Step::Filter(_), Json::Array(all), _)
                if unwraps =>
            {
                all.iter().try_for_each(|element| self.follow(steps, element, false, out))
            }
            (Step::Member(name), Json::Object(all), _) if let Some(found) = member(all, name) => {
                next(Cow::Borrowed(found))
            }
            (Step::Member(_), ..) => misfit("2203A", "a member"),
            (Step::AllMembers, Json::Object(all), _) => {
                each(&mut all.iter().map(|(_, value)| value))
            }
            (Step::AllMembers, ..) => misfit("2203C", "an object"),
            (Step::AllElements, _, Some(all)) => each(&mut all.iter()),
            (Step::Elements(spans), _, Some(all)) => spans.iter().try_for_each(|span| {
                let last = all.len() as i64 - 1;
                let [from, to] =
                    span.map(|Index { from_last, offset }| offset + i64::from(from_last) * last);
                if from < 0 || from > to || to > last {
                    misfit("22033", "an element")?;
                }
                each(&mut (from.max(0)..=to.min(last)).map(|at| &all[at as usize]))
            }),
            (Step::Size, _, Some(all)) => next(Cow::Owned(Json::Number((all.len() as i64).into()))),
            (Step::AllElements | Step::Elements(_) | Step::Size, ..) => misfit("22039", "an array"),
            (Step::Type, ..) => {
                let kind = super::Node::new(&item.to_string()).kind();
                next(Cow::Owned(Json::String(kind.name().to_owned())))
            }
            (Step::Filter(test), ..) => match self.test(test, item)? {
                Some(true) => next(Cow::Borrowed(item)),
                _ => Ok(()),
            },
        }
    }

    /// `None` after an error of structure.
    fn operand(&self, expression: &Expression, current: &Json) -> Result<Option<Vec<Json>>> {
        let mut items = vec![];
        match self.evaluate(expression, current, &mut items) {
            Err(error) if is_of_structure(&error) => Ok(None),
            outcome => outcome.map(|()| Some(items)),
        }
    }

    fn test(&self, predicate: &Predicate, current: &Json) -> Result<Option<bool>> {
        let mut outcomes = vec![];
        let decisive = !matches!(predicate, Predicate::And(_));
        match predicate {
            Predicate::Not(inner) => return Ok(self.test(inner, current)?.map(|truth| !truth)),
            Predicate::Exists(items) => {
                return Ok(self.operand(items, current)?.map(|it| !it.is_empty()));
            }
            Predicate::And(all) | Predicate::Or(all) => {
                outcomes = all.iter().map(|one| self.test(one, current)).collect::<Result<_>>()?
            }
            Predicate::Compare(_, left, right) | Predicate::StartsWith(left, right) => {
                let operands = self.operand(left, current)?.zip(self.operand(right, current)?);
                let Some((left, right)) = operands else { return Ok(None) };
                for a in self.unwrapped(&left) {
                    quota::checkpoint();
                    outcomes.extend(self.unwrapped(&right).map(|b| holds(predicate, a, b)));
                }
                if !self.is_lax && outcomes.contains(&None) {
                    return Ok(None);
                }
            }
        }
        let is_known = !outcomes.contains(&None);
        Ok(if outcomes.contains(&Some(decisive)) {
            Some(decisive)
        } else {
            is_known.then_some(!decisive)
        })
    }

    fn unwrapped<'i>(&self, items: &'i [Json]) -> impl Iterator<Item = &'i Json> {
        items.iter().flat_map(|item| match item {
            Json::Array(elements) if self.is_lax => elements,
            _ => std::slice::from_ref(item),
        })
    }
}

fn member<'a>(members: &'a [(String, Json)], name: &str) -> Option<&'a Json> {
    quota::checkpoint();
    members.iter().find(|(key, _)| key == name).map(|(_, value)| value)
}

/// `None` if the two cannot be compared. Strings go by their code points, whatever the collation.
fn holds(predicate: &Predicate, a: &Json, b: &Json) -> Option<bool> {
    let Predicate::Compare([less, equal, greater], ..) = predicate else {
        let (Json::String(text), Json::String(prefix)) = (a, b) else { return None };
        return Some(text.starts_with(prefix));
    };
    let order = match (a, b) {
        (Json::Null, Json::Null) => Ordering::Equal,
        (Json::Null, _) | (_, Json::Null) => return Some(*less && *greater),
        (Json::Bool(a), Json::Bool(b)) => a.cmp(b),
        (Json::Number(a), Json::Number(b)) => a.compare(b),
        (Json::String(a), Json::String(b)) => a.cmp(b),
        _ => return None,
    };
    Some(*[less, equal, greater][(order as i8 + 1) as usize])
}

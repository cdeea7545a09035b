//! The common part of SQL/JSON's path language, as a tree. Whatever else a path holds is refused.

use types::text::Json;
use types::{Error, Result};

const DEPTH_MAX: usize = 100;

pub struct Path {
    pub is_lax: bool,
    pub body: Expression,
}

pub enum Expression {
    Items(Start, Vec<Step>),
    Test(Box<Predicate>),
}

pub enum Start {
    Root,
    Current,
    Variable(String),
    Literal(Json),
}

pub enum Step {
    Member(String),
    AllMembers,
    AllElements,
    /// Each from one index to another.
    Elements(Vec<[Index; 2]>),
    Filter(Predicate),
    Size,
    Type,
}

#[derive(Clone, Copy)]
pub struct Index {
    pub from_last: bool,
    pub offset: i64,
}

pub enum Predicate {
    /// With whether it holds for less, equal and greater.
    Compare([bool; 3], Expression, Expression),
    StartsWith(Expression, Expression),
    Exists(Expression),
    And(Vec<Predicate>),
    Or(Vec<Predicate>),
    Not(Box<Predicate>),
}

const COMPARISONS: [(&str, [bool; 3]); 7] = [
    ("==", [false, true, false]),
    ("!=", [true, false, true]),
    ("<>", [true, false, true]),
    ("<=", [true, true, false]),
    (">=", [false, true, true]),
    ("<", [true, false, false]),
    (">", [false, false, true]),
];

impl Path {
    pub fn parse(text: &str) -> Result<Path> {
        let mut parser = Parser { rest: text, filters: 0, depth: 0 };
        let is_lax = parser.word("lax") || !parser.word("strict");
        let whole = |mut parser: Parser, read: fn(&mut Parser) -> Option<Expression>| {
            read(&mut parser).filter(|_| parser.rest.trim_ascii().is_empty())
        };
        let body = whole(parser, |parser| parser.items()).or_else(|| {
            whole(parser, |parser| Some(Expression::Test(parser.alternatives()?.into())))
        });
        let body = body.ok_or_else(|| Error::unsupported(format!("the JSON path \"{text}\"")))?;
        Ok(Path { is_lax, body })
    }
}

#[derive(Clone, Copy)]
struct Parser<'a> {
    rest: &'a str,
    /// How many filters it is inside.
    filters: usize,
    depth: usize,
}

impl<'a> Parser<'a> {
    fn mark(&mut self, mark: &str) -> bool {
        self.rest.trim_ascii_start().strip_prefix(mark).map(|rest| self.rest = rest).is_some()
    }

    fn expect(&mut self, mark: &str) -> Option<()> {
        self.mark(mark).then_some(())
    }

    fn take(&mut self, fits: fn(char) -> bool) -> &'a str {
        let taken;
        (taken, self.rest) =
            self.rest.split_at(self.rest.find(|c| !fits(c)).unwrap_or(self.rest.len()));
        taken
    }

    fn name(&mut self) -> Option<&'a str> {
        let starts_well = self.rest.starts_with(|c: char| c.is_alphabetic() || c == '_');
        starts_well.then(|| self.take(|c| c.is_alphanumeric() || c == '_'))
    }

    fn word(&mut self, word: &str) -> bool {
        let mut ahead = Parser { rest: self.rest.trim_ascii_start(), ..*self };
        (ahead.name() == Some(word)).then(|| *self = ahead).is_some()
    }

    /// Only one with no escapes.
    fn string(&mut self) -> Option<String> {
        let (inside, rest) = self.rest.trim_ascii_start().strip_prefix('"')?.split_once('"')?;
        self.rest = rest;
        (!inside.contains('\\')).then(|| inside.to_owned())
    }

    fn number(&mut self) -> Option<&'a str> {
        self.rest = self.rest.trim_ascii_start();
        let digits = self.take(|c| c.is_ascii_alphanumeric() || matches!(c, '.' | '-'));
        matches!(digits.parse(), Ok(Json::Number(_))).then_some(digits)
    }

    fn items(&mut self) -> Option<Expression> {
        let start = match () {
            _ if self.mark("$") => self.name().map_or(Start::Root, |it| Start::Variable(it.into())),
            _ if self.filters > 0 && self.mark("@") => Start::Current,
            _ => return Some(Expression::Items(Start::Literal(self.literal()?), vec![])),
        };
        let mut steps = vec![];
        while self.rest.trim_ascii_start().starts_with(['.', '[', '?']) {
            steps.push(self.step()?);
        }
        (steps.len() <= DEPTH_MAX).then_some(Expression::Items(start, steps))
    }

    fn literal(&mut self) -> Option<Json> {
        match ["null", "true", "false"].into_iter().find(|word| self.word(word)) {
            Some(word) => word.parse().ok(),
            None if self.rest.trim_ascii_start().starts_with('"') => {
                self.string().map(Json::String)
            }
            None => self.number()?.parse().ok(),
        }
    }

    fn step(&mut self) -> Option<Step> {
        if self.mark("?") {
            self.filters += 1;
            let filter = self.bracketed()?;
            self.filters -= 1;
            return Some(Step::Filter(filter));
        }
        if self.mark("[") {
            let mut spans = vec![];
            let is_all = self.mark("*");
            while !is_all && (spans.is_empty() || self.mark(",")) {
                let first = self.index()?;
                spans.push([first, if self.word("to") { self.index()? } else { first }]);
            }
            self.expect("]")?;
            return Some(if is_all { Step::AllElements } else { Step::Elements(spans) });
        }
        self.expect(".")?;
        match self.name() {
            Some("size") if self.mark("()") => Some(Step::Size),
            Some("type") if self.mark("()") => Some(Step::Type),
            Some(name) => Some(Step::Member(name.to_owned())),
            None if self.mark("*") => Some(Step::AllMembers),
            None => self.string().map(Step::Member),
        }
    }

    fn index(&mut self) -> Option<Index> {
        let from_last = self.word("last");
        let is_counted = !from_last || self.mark("-");
        let count = if is_counted { self.number()?.parse::<i16>().ok()?.into() } else { 0 };
        Some(Index { from_last, offset: if from_last { -count } else { count } })
    }

    fn bracketed(&mut self) -> Option<Predicate> {
        self.depth += 1;
        self.expect("(").filter(|()| self.depth <= DEPTH_MAX)?;
        let inside = self.alternatives()?;
        self.depth -= 1;
        self.expect(")").map(|()| inside)
    }

    fn alternatives(&mut self) -> Option<Predicate> {
        let conjunction =
            |parser: &mut Self| parser.list("&&", Self::predicate).map(Predicate::And);
        self.list("||", conjunction).map(Predicate::Or)
    }

    fn list(
        &mut self,
        mark: &str,
        read: fn(&mut Self) -> Option<Predicate>,
    ) -> Option<Vec<Predicate>> {
        let mut all = vec![read(self)?];
        while self.mark(mark) {
            all.push(read(self)?);
        }
        Some(all)
    }

    fn predicate(&mut self) -> Option<Predicate> {
        let is_negated = self.mark("!");
        let inner = if self.word("exists") {
            self.expect("(")?;
            let items = self.items()?;
            self.expect(")").map(|()| Predicate::Exists(items))?
        } else if is_negated || self.rest.trim_ascii_start().starts_with('(') {
            self.bracketed()?
        } else {
            let left = self.items()?;
            if self.word("starts") && self.word("with") {
                let prefix = Start::Literal(Json::String(self.string()?));
                return Some(Predicate::StartsWith(left, Expression::Items(prefix, vec![])));
            }
            let (_, holds) = COMPARISONS.into_iter().find(|(mark, _)| self.mark(mark))?;
            Predicate::Compare(holds, left, self.items()?)
        };
        Some(if is_negated { Predicate::Not(inner.into()) } else { inner })
    }
}

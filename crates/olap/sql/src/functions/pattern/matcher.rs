//! Finds matches and their groups by PostgreSQL's rules, with a library's automata.
//!
//! The library prefers the first alternative that matches, as Perl does. PostgreSQL takes the
//! longest match, or the shortest, and only then divides it among the parts, from the left. So we
//! ask the library just where a match starts, and at which places a part could end.

use std::cell::{OnceCell, RefCell};
use std::ops::Range;

use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::{Anchored, Input, MatchKind, meta};
use types::{Error, Result};

use super::syntax::{self, Alphabet, Options};
use crate::functions::text::letters;

/// With many more, PostgreSQL may find the expression too complex.
const QUANTIFIERS_MAX: usize = 500;
/// Of the bytes of an automaton and those of a text.
const QUICK_PRODUCT_MAX: usize = 1 << 30;

/// A step that makes a new state is slow, and any other is quicker than a checkpoint.
const BYTES_FOR_EACH_CHECKPOINT: usize = 32;
const ENDS_TYPICAL: usize = 32;

pub struct Regex {
    finder: meta::Regex,
    quick_bytes_max: usize,
    root: Part,
    groups: usize,
    alphabet: Alphabet,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Preference {
    Longest,
    Shortest,
}

#[derive(Default)]
pub struct Part {
    /// In the library's syntax, without groups.
    pub source: String,
    pub preference: Option<Preference>,
    /// Whether it holds a group or both preferences, and so is not merged with its neighbours.
    pub stands_alone: bool,
    /// `None` if it holds no group.
    pub structure: Option<Box<Structure>>,
    automaton: OnceCell<Result<Automaton>>,
}

type Automaton = RefCell<Box<(DFA, Cache)>>;

pub enum Structure {
    Group(usize, Part),
    Sequence(Part, Part),
    Choice(Vec<Part>),
    Optional(Part),
    Repeated,
}

fn too_complex<E>(_: E) -> Error {
    Error::unsupported("so large a regular expression")
}

impl Regex {
    pub fn new(pattern: &str, options: Options) -> Result<Regex> {
        let (root, groups, alphabet) = syntax::parse(pattern, options)?;
        if pattern.matches(['*', '+', '?', '{']).count() > QUANTIFIERS_MAX {
            return Err(too_complex(()));
        }
        let finder = meta::Regex::new(&root.source).map_err(too_complex)?;
        let quick_bytes_max = QUICK_PRODUCT_MAX / finder.memory_usage().max(1);
        Ok(Regex { finder, quick_bytes_max, root, groups, alphabet })
    }

    fn check_alphabet(&self, text: &str) -> Result<()> {
        match self.alphabet {
            Alphabet::Any => Ok(()),
            _ if text.is_ascii() => Ok(()),
            Alphabet::Settled => text.chars().try_for_each(letters::check_settled),
            Alphabet::Ascii => {
                Err(Error::unsupported("this regular expression on text that is not ASCII"))
            }
        }
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        self.check_alphabet(text)?;
        match self.is_quick_on(text) {
            true => Ok(self.finder.is_match(text)),
            false => self.occurs(text, 0),
        }
    }

    /// The library's search cannot be stopped, and at worst it tries each of its states on each byte.
    fn is_quick_on(&self, text: &str) -> bool {
        text.len() <= self.quick_bytes_max
    }

    fn occurs(&self, text: &str, from: usize) -> Result<bool> {
        Ok(self.root.end(text, from..text.len(), Anchored::No)?.is_some())
    }

    /// The first match by the library's rules, which begins where PostgreSQL's does.
    fn find(&self, text: &str, from: usize) -> Result<Option<Range<usize>>> {
        if self.is_quick_on(&text[from..]) {
            return Ok(self.finder.find(Input::new(text).range(from..)).map(|found| found.range()));
        }
        let starts = if self.occurs(text, from)? { from..text.len() + 1 } else { 0..0 };
        for start in starts.filter(|at| text.is_char_boundary(*at)) {
            if let Some(end) = self.root.end(text, start..text.len(), Anchored::Yes)? {
                return Ok(Some(start..end));
            }
        }
        Ok(None)
    }

    /// Up to `limit` matches that do not overlap.
    pub fn matches(&self, text: &str, mut from: usize, limit: usize) -> Result<Vec<Range<usize>>> {
        self.check_alphabet(text)?;
        let mut spans = vec![];
        while spans.len() < limit
            && from <= text.len()
            && let Some(found) = self.find(text, from)?
        {
            // The shortest match ends no later than the library's.
            let is_shortest = self.root.preference == Some(Preference::Shortest);
            let limit = if is_shortest { found.end } else { text.len() };
            // No match is longer than one that reaches the end.
            let end = match !is_shortest && found.end == text.len() {
                true => found.end,
                false => {
                    self.root.end(text, found.start..limit, Anchored::Yes)?.unwrap_or(found.end)
                }
            };
            let next_character = text[end..].chars().next().map_or(1, char::len_utf8);
            from = if end == found.start { end + next_character } else { end };
            spans.push(found.start..end);
        }
        Ok(spans)
    }

    /// The text of a match, and then that of each group.
    pub fn groups<'a>(&self, text: &'a str, span: Range<usize>) -> Result<Vec<Option<&'a str>>> {
        let mut groups = vec![None; self.groups + 1];
        groups[0] = Some(&text[span.clone()]);
        self.root.divide(text, span, &mut groups)?;
        Ok(groups)
    }
}

impl Part {
    pub fn plain(source: String, preference: Option<Preference>) -> Part {
        Part { source, preference, ..Part::default() }
    }

    /// Where in `span` a match from its start can end, the preferred places first.
    fn ends(&self, text: &str, span: Range<usize>) -> Result<Vec<usize>> {
        let mut ends = Vec::with_capacity(span.len().min(ENDS_TYPICAL));
        self.search(text, span, Anchored::Yes, |end| ends.push(end))?;
        if self.preference != Some(Preference::Shortest) {
            ends.reverse();
        }
        Ok(ends)
    }

    /// The first of those.
    fn end(&self, text: &str, span: Range<usize>, anchored: Anchored) -> Result<Option<usize>> {
        let (mut first, mut last) = (usize::MAX, None);
        self.search(text, span, anchored, |end| (first, last) = (first.min(end), Some(end)))?;
        Ok(last
            .map(|last| if self.preference == Some(Preference::Shortest) { first } else { last }))
    }

    /// Tells of each place where a match ends, in order. Unless it is anchored, only of the first.
    #[inline]
    fn search(
        &self,
        text: &str,
        span: Range<usize>,
        anchored: Anchored,
        mut found: impl FnMut(usize),
    ) -> Result<()> {
        let automaton = self.automaton.get_or_init(|| {
            let config = DFA::config().match_kind(MatchKind::All);
            let automaton =
                DFA::builder().configure(config).build(&self.source).map_err(too_complex)?;
            let cache = automaton.create_cache();
            Ok(RefCell::new(Box::new((automaton, cache))))
        });
        let (automaton, cache) = &mut **automaton.as_ref().map_err(Clone::clone)?.borrow_mut();
        let input = Input::new(text).range(span.start..).anchored(anchored);
        let mut state = automaton.start_state_forward(cache, &input).map_err(too_complex)?;
        for at in span.start..span.end + 1 {
            if at % BYTES_FOR_EACH_CHECKPOINT == span.start % BYTES_FOR_EACH_CHECKPOINT {
                quota::checkpoint();
            }
            // The automaton reports a match one byte after its end.
            let next = match text.as_bytes().get(at) {
                Some(byte) => automaton.next_state(cache, state, *byte),
                None => automaton.next_eoi_state(cache, state),
            };
            state = next.map_err(too_complex)?;
            if state.is_match() {
                found(at);
            }
            if state.is_dead() || state.is_match() && anchored == Anchored::No {
                break;
            }
        }
        Ok(())
    }

    fn covers(&self, text: &str, span: Range<usize>) -> Result<bool> {
        let mut last = None;
        self.search(text, span.clone(), Anchored::Yes, |end| last = Some(end))?;
        Ok(last == Some(span.end))
    }

    /// Sets the groups in it, given that it matches exactly `span`.
    fn divide<'a>(
        &self,
        text: &'a str,
        span: Range<usize>,
        groups: &mut [Option<&'a str>],
    ) -> Result<()> {
        match self.structure.as_deref() {
            None => {}
            Some(Structure::Group(number, inner)) => {
                groups[*number] = Some(&text[span.clone()]);
                inner.divide(text, span, groups)?;
            }
            Some(Structure::Sequence(first, rest)) => {
                let middles = first.ends(text, span.clone())?;
                for (middle, later) in middles.iter().copied().zip((0..middles.len()).rev()) {
                    // Some place divides it, so the last need not be tried.
                    if later == 0 || rest.covers(text, middle..span.end)? {
                        first.divide(text, span.start..middle, groups)?;
                        return rest.divide(text, middle..span.end, groups);
                    }
                }
            }
            Some(Structure::Choice(branches)) => {
                for branch in branches {
                    if branch.covers(text, span.clone())? {
                        return branch.divide(text, span, groups);
                    }
                }
            }
            Some(Structure::Optional(inner)) => {
                let is_skipped = span.is_empty() && inner.preference == Some(Preference::Shortest);
                if !is_skipped && inner.covers(text, span.clone())? {
                    inner.divide(text, span, groups)?;
                }
            }
            Some(Structure::Repeated) => {
                return Err(Error::unsupported(
                    "capturing a group that may repeat from zero times",
                ));
            }
        }
        Ok(())
    }
}

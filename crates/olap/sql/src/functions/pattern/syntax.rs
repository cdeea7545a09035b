//! Reads PostgreSQL's advanced regular expressions. Back references and lookaround are refused.

use types::{Error, Result, SqlState};

use super::matcher::{Part, Preference, Structure};
use crate::functions::text::letters::{SETTLED, lower_case, upper_case};

const REPEATS_MAX: u32 = 255;
/// These bound the depth of recursion.
const NESTING_MAX: usize = 30;
const SEPARATE_PARTS_MAX: usize = 100;
const CASELESS_RANGE_MAX: u32 = 2000;

const SPACES: &str =
    r"\t-\r \x{1680}\x{2000}-\x{2006}\x{2008}-\x{200a}\x{2028}\x{2029}\x{205f}\x{3000}";

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Options {
    ignores_case: bool,
    /// `.` and `[^a]` do not match a newline.
    stops_at_newline: bool,
    /// `^` and `$` match at each line.
    anchors_lines: bool,
}

/// The texts on which a pattern's classes are surely the C library's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Alphabet {
    Any,
    Settled,
    Ascii,
}

impl Options {
    pub fn with(mut self, flags: &str) -> Result<Options> {
        for flag in flags.chars() {
            match flag {
                'i' | 'c' => self.ignores_case = flag == 'i',
                'm' | 'n' | 'p' | 's' | 'w' => {
                    self.stops_at_newline = !matches!(flag, 's' | 'w');
                    self.anchors_lines = !matches!(flag, 's' | 'p');
                }
                't' => {}
                'b' | 'e' | 'q' | 'x' => return Err(refused(&format!("the option \"{flag}\""))),
                _ => {
                    let message = format!("invalid regular expression option: \"{flag}\"");
                    return Err(super::invalid_parameter(message));
                }
            }
        }
        Ok(self)
    }
}

/// The pattern's parts, how many groups it has, and the texts that it may be tried on.
pub fn parse(pattern: &str, options: Options) -> Result<(Part, usize, Alphabet)> {
    let mut reader =
        Reader { rest: pattern, options, groups: 0, separate_parts: 0, alphabet: Alphabet::Any };
    if pattern.starts_with("***") {
        return Err(refused("a director"));
    }
    if let Some(embedded) =
        pattern.strip_prefix("(?").filter(|rest| rest.starts_with(char::is_alphabetic))
    {
        let (flags, rest) = embedded.split_once(')').ok_or_else(|| invalid("embedded option"))?;
        (reader.options, reader.rest) =
            (options.with(flags).map_err(|_| refused("this option"))?, rest);
    }
    let root = reader.choice(0)?;
    if !reader.rest.is_empty() {
        return Err(invalid("parentheses () not balanced"));
    }
    Ok((root, reader.groups, reader.alphabet))
}

fn invalid(what: &str) -> Error {
    SqlState::INVALID_REGULAR_EXPRESSION.error(format!("invalid regular expression: {what}"))
}

fn refused(what: &str) -> Error {
    Error::unsupported(format!("{what} in a regular expression"))
}

fn conflict(a: Option<Preference>, b: Option<Preference>) -> bool {
    a.is_some() && b.is_some() && a != b
}

fn code(character: char) -> String {
    format!(r"\x{{{:x}}}", u32::from(character))
}

fn sequence(first: Part, rest: Part) -> Part {
    let mut part =
        Part::plain([&*first.source, &rest.source].concat(), first.preference.or(rest.preference));
    part.stands_alone =
        first.stands_alone || rest.stands_alone || conflict(first.preference, rest.preference);
    if first.structure.is_some() || rest.structure.is_some() {
        part.structure = Some(Structure::Sequence(first, rest).into());
    }
    part
}

fn repeat(atom: Part, least: u32, most: Option<u32>, own: Option<Preference>) -> Part {
    let source = |fewer: u32| {
        let most = most.map_or(String::new(), |most| (most - fewer).to_string());
        format!("(?:{}){{{},{most}}}", atom.source, least - fewer)
    };
    let mut part = Part::plain(source(0), own.or(atom.preference));
    part.stands_alone = atom.stands_alone || conflict(own, atom.preference);
    let structure = match (least, most) {
        (_, Some(0)) => return Part::default(),
        _ if atom.structure.is_none() => return part,
        (0, Some(1)) => Structure::Optional(atom),
        (0, _) => Structure::Repeated,
        // Only the last time counts for the groups.
        _ => Structure::Sequence(Part::plain(source(1), part.preference), atom),
    };
    part.structure = Some(structure.into());
    part
}

enum Member {
    Character(char),
    /// As the library writes it inside brackets.
    Class(String),
}

struct Reader<'a> {
    rest: &'a str,
    options: Options,
    groups: usize,
    separate_parts: usize,
    alphabet: Alphabet,
}

impl Reader<'_> {
    fn eat(&mut self, token: &str) -> bool {
        self.rest.strip_prefix(token).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Option<char> {
        self.rest.chars().next().inspect(|first| self.rest = &self.rest[first.len_utf8()..])
    }

    fn choice(&mut self, depth: usize) -> Result<Part> {
        let mut branches = vec![self.branch(depth)?];
        while self.eat("|") {
            branches.push(self.branch(depth)?);
        }
        if branches.len() == 1 {
            return Ok(branches.remove(0));
        }
        let sources: Vec<&str> = branches.iter().map(|branch| &*branch.source).collect();
        let mut part = Part::plain(format!("(?:{})", sources.join("|")), Some(Preference::Longest));
        part.stands_alone =
            branches.iter().any(|b| b.stands_alone || conflict(b.preference, part.preference));
        if branches.iter().any(|branch| branch.structure.is_some()) {
            part.structure = Some(Structure::Choice(branches).into());
        }
        Ok(part)
    }

    /// Neighbours without groups are one part for as long as their preferences agree.
    fn branch(&mut self, depth: usize) -> Result<Part> {
        let mut run = Part::default();
        while !self.rest.is_empty() && !self.rest.starts_with(['|', ')']) {
            let piece = match self.constraint() {
                Some(source) => Part::plain(source.to_owned(), None),
                None => self.piece(depth)?,
            };
            if piece.stands_alone || conflict(run.preference, piece.preference) {
                self.separate_parts += 1;
                if self.separate_parts > SEPARATE_PARTS_MAX {
                    return Err(refused("so many groups"));
                }
                return Ok(sequence(run, sequence(piece, self.branch(depth)?)));
            }
            run.source.push_str(&piece.source);
            run.preference = run.preference.or(piece.preference);
        }
        Ok(run)
    }

    fn constraint(&mut self) -> Option<&'static str> {
        let (start, end) =
            if self.options.anchors_lines { ("(?m:^)", "(?m:$)") } else { ("^", "$") };
        let anchors = [("^", start), ("$", end), (r"\A", "^"), (r"\Z", "$")];
        let words = [
            (r"\y", r"(?-u:\b)"),
            (r"\Y", r"(?-u:\B)"),
            (r"\m", r"(?-u:\<)"),
            (r"\M", r"(?-u:\>)"),
        ];
        let found = anchors.into_iter().chain(words).find(|(token, _)| self.eat(token))?;
        if words.contains(&found) {
            self.alphabet = Alphabet::Ascii;
        }
        Some(found.1)
    }

    fn piece(&mut self, depth: usize) -> Result<Part> {
        let atom = self.atom(depth)?;
        let (least, most, is_exact) = match self.rest.as_bytes() {
            [b'{', b'0'..=b'9', ..] => self.bound()?,
            _ if self.eat("*") => (0, None, false),
            _ if self.eat("+") => (1, None, false),
            _ if self.eat("?") => (0, Some(1), false),
            _ => return Ok(atom),
        };
        let preference = if self.eat("?") { Preference::Shortest } else { Preference::Longest };
        Ok(repeat(atom, least, most, Some(preference).filter(|_| !is_exact)))
    }

    fn bound(&mut self) -> Result<(u32, Option<u32>, bool)> {
        let bad = || invalid("invalid repetition count(s)");
        let (inside, rest) = self.rest[1..].split_once('}').ok_or_else(bad)?;
        self.rest = rest;
        let count = |digits: &str| {
            let count = digits.parse().ok().filter(|_| !digits.starts_with('+'));
            count.filter(|count| *count <= REPEATS_MAX).ok_or_else(bad)
        };
        let (least, most) = inside.split_once(',').unwrap_or((inside, inside));
        let (least, most) = (count(least)?, (!most.is_empty()).then(|| count(most)).transpose()?);
        if most.is_some_and(|most| most < least) {
            Err(bad())
        } else {
            Ok((least, most, !inside.contains(',')))
        }
    }

    fn atom(&mut self, depth: usize) -> Result<Part> {
        if matches!(self.rest.as_bytes(), [b'*' | b'+' | b'?', ..] | [b'{', b'0'..=b'9', ..]) {
            return Err(invalid("quantifier operand invalid"));
        }
        let source = match () {
            _ if self.eat("(") => return self.group(depth + 1),
            _ if self.eat("[") => self.brackets()?,
            _ if self.eat(".") => {
                if self.options.stops_at_newline { "." } else { "(?s:.)" }.to_owned()
            }
            _ => match self.member()? {
                Member::Character(character) => format!("[{}]", self.cases(character)?),
                Member::Class(class) => format!("[{class}]"),
            },
        };
        Ok(Part::plain(source, None))
    }

    fn group(&mut self, depth: usize) -> Result<Part> {
        if depth > NESTING_MAX
            || ["?=", "?!", "?<", "?#"].iter().any(|start| self.rest.starts_with(start))
        {
            return Err(refused("lookaround, a comment, or deep nesting"));
        }
        let captures = !self.eat("?:");
        self.groups += usize::from(captures);
        let (number, inner) = (self.groups, self.choice(depth)?);
        if !self.eat(")") {
            return Err(invalid("parentheses () not balanced"));
        }
        if !captures {
            return Ok(inner);
        }
        let mut part = Part::plain(inner.source.clone(), inner.preference);
        (part.stands_alone, part.structure) = (true, Some(Structure::Group(number, inner).into()));
        Ok(part)
    }

    fn cases(&self, character: char) -> Result<String> {
        Ok(match self.options.ignores_case {
            true => code(lower_case(character)?) + &code(upper_case(character)?),
            false => code(character),
        })
    }

    /// A character, or an escape that stands for one or for a class.
    fn member(&mut self) -> Result<Member> {
        let first = self.next().ok_or_else(|| invalid("brackets [] not balanced"))?;
        if first != '\\' {
            return Ok(Member::Character(first));
        }
        let bad = || invalid("invalid escape \\ sequence");
        Ok(Member::Character(match self.next().ok_or_else(bad)? {
            letter @ ('d' | 's' | 'w' | 'D' | 'S' | 'W') => {
                let class = self.class(match letter.to_ascii_lowercase() {
                    'd' => "digit",
                    's' => "space",
                    _ => "word",
                })?;
                return Ok(Member::Class(if letter.is_uppercase() {
                    format!("[^{class}]")
                } else {
                    class
                }));
            }
            'a' => '\x07',
            'b' => '\x08',
            'B' => '\\',
            'e' => '\x1b',
            'f' => '\x0c',
            'n' => '\n',
            'r' => '\r',
            't' => '\t',
            'v' => '\x0b',
            'u' => {
                let (digits, rest) = self.rest.split_at_checked(4).ok_or_else(bad)?;
                let number =
                    digits.chars().try_fold(0, |n, digit| Some(n << 4 | digit.to_digit(16)?));
                self.rest = rest;
                char::from_u32(number.ok_or_else(bad)?).ok_or_else(|| refused("a surrogate"))?
            }
            '0'..='9' | 'c' | 'x' | 'U' | '\u{80}'.. => {
                return Err(refused("a back reference or a rare escape"));
            }
            other if other.is_ascii_alphabetic() => return Err(bad()),
            other => other,
        }))
    }

    fn class(&mut self, name: &str) -> Result<String> {
        let letters = || {
            let ranges =
                SETTLED.map(|range| format!("{}-{}", code(*range.start()), code(*range.end())));
            format!(r"[\p{{Alphabetic}}&&[{}]]", ranges.concat())
        };
        let (class, alphabet) = match name {
            "digit" | "xdigit" | "ascii" | "blank" => (format!("[:{name}:]"), Alphabet::Any),
            "space" => (SPACES.to_owned(), Alphabet::Any),
            "alpha" => (letters(), Alphabet::Settled),
            "upper" | "lower" if self.options.ignores_case => (letters(), Alphabet::Settled),
            "alnum" => (letters() + "0-9", Alphabet::Settled),
            "word" => (letters() + "0-9_", Alphabet::Settled),
            "upper" | "lower" | "punct" | "graph" | "print" | "cntrl" => {
                (format!("[:{name}:]"), Alphabet::Ascii)
            }
            _ => return Err(refused(&format!("the class \"{name}\""))),
        };
        self.alphabet = self.alphabet.max(alphabet);
        Ok(class)
    }

    fn brackets(&mut self) -> Result<String> {
        let opening = match self.eat("^") {
            true if self.options.stops_at_newline => r"[^\n",
            true => "[^",
            false => "[",
        };
        let (mut members, bad_range) = (String::new(), || invalid("invalid character range"));
        while members.is_empty() || !self.eat("]") {
            if !members.is_empty() && self.is_at_range() {
                return Err(bad_range());
            }
            members += &match self.bracket_member()? {
                Member::Character(first) if self.is_at_range() && self.eat("-") => {
                    match self.bracket_member()? {
                        Member::Character(last) if first <= last => self.range(first, last)?,
                        _ => return Err(bad_range()),
                    }
                }
                Member::Character(only) => self.cases(only)?,
                Member::Class(class) => class,
            };
        }
        Ok(format!("{opening}{members}]"))
    }

    fn is_at_range(&self) -> bool {
        self.rest.starts_with('-') && !self.rest.starts_with("-]")
    }

    fn bracket_member(&mut self) -> Result<Member> {
        if self.rest.starts_with("[.") || self.rest.starts_with("[=") {
            return Err(refused("a collating element"));
        }
        if !self.eat("[:") {
            return self.member();
        }
        let (name, rest) =
            self.rest.split_once(":]").ok_or_else(|| invalid("brackets [] not balanced"))?;
        self.rest = rest;
        self.class(name).map(Member::Class)
    }

    fn range(&self, first: char, last: char) -> Result<String> {
        let range = format!("{}-{}", code(first), code(last));
        if !self.options.ignores_case {
            return Ok(range);
        }
        if u32::from(last) - u32::from(first) > CASELESS_RANGE_MAX {
            return Err(refused("a long range of either case"));
        }
        Ok(range
            + &(first..=last).map(|character| self.cases(character)).collect::<Result<String>>()?)
    }
}

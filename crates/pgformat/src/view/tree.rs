//! The text form of a node tree: `{KIND :field value …}`, `(lists)`, words, and `<>` for nothing.

use std::iter::Peekable;
use std::str::{Chars, FromStr};

use super::{Result, Unsupported, unsupported};

/// Reading and writing both recurse.
pub const DEPTH_MAX: usize = 300;

pub enum Tree {
    Nothing,
    Word(String),
    List(Vec<Tree>),
    Node(Node),
}

pub struct Node {
    pub kind: String,
    /// Only a constant's bytes are more than one value.
    fields: Vec<(String, Vec<Tree>)>,
}

impl Tree {
    pub fn parse(text: &str) -> Result<Tree> {
        Parser(text.chars().peekable()).tree(0)
    }

    /// A list's items, without the letter that marks a list of numbers.
    pub fn items(&self) -> &[Tree] {
        match self {
            Tree::List(items) => match items.split_first() {
                Some((Tree::Word(mark), numbers)) if mark == "i" || mark == "o" => numbers,
                _ => items,
            },
            _ => &[],
        }
    }

    pub fn node(&self) -> Result<&Node> {
        if let Tree::Node(node) = self { Ok(node) } else { Err(malformed()) }
    }

    pub fn number<T: FromStr>(&self) -> Result<T> {
        let Tree::Word(word) = self else { return Err(malformed()) };
        word.parse().map_err(|_| malformed())
    }
}

impl Node {
    pub fn values(&self, field: &str) -> &[Tree] {
        self.fields.iter().find(|(name, _)| name == field).map_or(&[], |(_, values)| values)
    }

    pub fn get(&self, field: &str) -> &Tree {
        self.values(field).first().unwrap_or(&Tree::Nothing)
    }

    pub fn has(&self, field: &str) -> bool {
        !matches!(self.get(field), Tree::Nothing)
    }

    pub fn list(&self, field: &str) -> &[Tree] {
        self.get(field).items()
    }

    pub fn nodes(&self, field: &str) -> Result<Vec<&Node>> {
        self.list(field).iter().map(Tree::node).collect()
    }

    pub fn word(&self, field: &str) -> &str {
        if let Tree::Word(word) = self.get(field) { word } else { "" }
    }

    pub fn is(&self, field: &str) -> bool {
        self.word(field) == "true"
    }

    pub fn number<T: FromStr>(&self, field: &str) -> Result<T> {
        self.get(field).number()
    }

    pub fn unsupported(&self) -> Unsupported {
        Unsupported(format!("a construct of the kind {}", self.kind))
    }
}

pub fn malformed() -> Unsupported {
    unsupported("a query tree of an unexpected shape")
}

struct Parser<'a>(Peekable<Chars<'a>>);

impl Parser<'_> {
    fn tree(&mut self, depth: usize) -> Result<Tree> {
        if depth > DEPTH_MAX {
            return Err(unsupported("a query that nests this deeply"));
        }
        if self.takes('(') {
            let mut items = Vec::new();
            while !self.takes(')') {
                items.push(self.tree(depth + 1)?);
            }
            return Ok(Tree::List(items));
        }
        if self.takes('{') {
            let mut node = Node { kind: self.word()?, fields: Vec::new() };
            while self.takes(':') {
                // The first value may be a name that begins with a colon.
                let (name, mut values) = (self.word()?, vec![self.tree(depth + 1)?]);
                while !matches!(self.peek(), Some(':' | '}')) {
                    values.push(self.tree(depth + 1)?);
                }
                node.fields.push((name, values));
            }
            return self.takes('}').then_some(Tree::Node(node)).ok_or_else(malformed);
        }
        // A word that begins with this has it escaped.
        let is_nothing = self.peek() == Some('<');
        self.word().map(|word| if is_nothing { Tree::Nothing } else { Tree::Word(word) })
    }

    fn word(&mut self) -> Result {
        let mut word = String::new();
        while let Some(next) = self.0.next_if(|next| !" \n\t(){}".contains(*next)) {
            word.extend(if next == '\\' { self.0.next() } else { Some(next) });
        }
        if word.is_empty() { Err(malformed()) } else { Ok(word) }
    }

    fn takes(&mut self, wanted: char) -> bool {
        self.peek() == Some(wanted) && self.0.next().is_some()
    }

    fn peek(&mut self) -> Option<char> {
        while self.0.next_if(|next| " \n\t".contains(*next)).is_some() {}
        self.0.peek().copied()
    }
}

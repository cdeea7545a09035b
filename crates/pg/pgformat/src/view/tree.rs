//! The text form of a node tree: `{KIND :field value …}`, `(lists)`, words, and `<>` for nothing.

use std::str::FromStr;

use super::{Result, Unsupported, unsupported};

/// Reading and writing both recurse.
pub const DEPTH_MAX: usize = 300;

pub enum Tree {
    Nothing,
    Word(String),
    /// A constant's, which are written `[ 1 -2 3 ]`.
    Bytes(Vec<u8>),
    List(Vec<Tree>),
    Node(Node),
}

pub struct Node {
    pub kind: String,
    /// Only a constant has more than one value: its length, and its bytes.
    fields: Vec<(String, Vec<Tree>)>,
}

impl Tree {
    pub fn parse(text: &str) -> Result<Tree> {
        Parser(text).tree(0)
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

/// What is left of the text.
struct Parser<'a>(&'a str);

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
                if name == "constvalue" && self.takes('[') {
                    values.push(Tree::Bytes(self.bytes()?));
                }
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
        loop {
            let is_end =
                |it| matches!(it, b' ' | b'\n' | b'\t' | b'(' | b')' | b'{' | b'}' | b'\\');
            let (plain, rest) =
                self.0.split_at(self.0.bytes().position(is_end).unwrap_or(self.0.len()));
            word.push_str(plain);
            self.0 = rest;
            let Some(mut escaped) = rest.strip_prefix('\\').map(str::chars) else { break };
            word.extend(escaped.next());
            self.0 = escaped.as_str();
        }
        if word.is_empty() { Err(malformed()) } else { Ok(word) }
    }

    /// As words they would take fifty times their size, and every `latest` waits while they are read.
    fn bytes(&mut self) -> Result<Vec<u8>> {
        let (numbers, rest) = self.0.split_once(']').ok_or_else(malformed)?;
        self.0 = rest;
        let byte = |number: &str| number.parse::<i16>().map(|it| it as u8).map_err(|_| malformed());
        numbers.split_ascii_whitespace().map(byte).collect()
    }

    fn takes(&mut self, wanted: char) -> bool {
        let is_next = self.peek() == Some(wanted);
        if is_next {
            self.0 = &self.0[wanted.len_utf8()..];
        }
        is_next
    }

    fn peek(&mut self) -> Option<char> {
        self.0 = self.0.trim_start_matches([' ', '\n', '\t']);
        self.0.chars().next()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_constants_bytes_take_a_byte_each() {
        let tree = Tree::parse(r"{X :name [ :other \(é\ ]\\ :constvalue 3 [ 1 -2 200 ] :last <>}");
        let Ok(Tree::Node(node)) = tree else { panic!("it is a node") };
        assert_eq!([node.word("name"), node.word("other")], ["[", r"(é ]\"]);
        assert!(matches!(node.values("constvalue"), [_, Tree::Bytes(it)] if *it == [1, 254, 200]));
        assert!(!node.has("last"));
    }
}

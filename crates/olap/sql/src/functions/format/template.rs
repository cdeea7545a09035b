//! The templates of dates and times.

use std::rc::Rc;

use types::Result;

use super::{take_keyword, take_literal};
use crate::functions::memo::Memo;

/// Each comes before any that it begins with.
const KEYWORDS: &str = "A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX \
    HH24 HH12 HH IDDD ID IW IYYY IYY IY I J MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS \
    TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y";
const CAPITALISED: [(&str, &str); 4] =
    [("Day", "DAY"), ("Dy", "DY"), ("Month", "MONTH"), ("Mon", "MON")];

pub enum Item {
    Field(Field),
    Literal { character: char, is_quoted: bool },
}

pub struct Field {
    /// In capitals.
    pub keyword: &'static str,
    pub case: Case,
    /// `FM`: no padding.
    pub is_filled: bool,
    /// `TM`, which in this locale only drops the padding of names.
    pub is_translated: bool,
    /// `TH` or `th`.
    pub ordinal: Option<Case>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Case {
    Upper,
    Lower,
    Capitalised,
}

pub fn parse(template: &str) -> Result<Rc<Vec<Item>>> {
    thread_local!(static PARSED: Memo<Vec<Item>> = const { Memo::new() });
    PARSED.with(|parsed| parsed.get(template, (), || Ok(items(template))))
}

fn items(mut rest: &str) -> Vec<Item> {
    let mut items = vec![];
    while !rest.is_empty() {
        let is_filled = take_keyword(&mut rest, "FM");
        let is_translated = !is_filled && take_keyword(&mut rest, "TM");
        let Some((keyword, case)) = keyword(&mut rest) else {
            let is_quoted = rest.starts_with('"');
            items.extend(
                take_literal(&mut rest)
                    .chars()
                    .map(|character| Item::Literal { character, is_quoted }),
            );
            continue;
        };
        let ordinal = Some(case_of(rest)).filter(|_| take_keyword(&mut rest, "TH"));
        if ordinal.is_none() {
            // PostgreSQL knows this suffix, and does nothing for it.
            rest = rest.strip_prefix("SP").unwrap_or(rest);
        }
        items.push(Item::Field(Field { keyword, case, is_filled, is_translated, ordinal }));
    }
    items
}

fn case_of(text: &str) -> Case {
    if text.starts_with(char::is_lowercase) { Case::Lower } else { Case::Upper }
}

fn keyword(rest: &mut &str) -> Option<(&'static str, Case)> {
    if let Some((written, keyword)) =
        CAPITALISED.iter().find(|(written, _)| rest.starts_with(written))
    {
        *rest = &rest[written.len()..];
        return Some((keyword, Case::Capitalised));
    }
    let case = case_of(rest);
    KEYWORDS.split(' ').find(|keyword| take_keyword(rest, keyword)).map(|keyword| (keyword, case))
}

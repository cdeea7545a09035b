//! `to_char` of numbers.

use std::rc::Rc;

use types::{Error, Numeric, Result, Rounding};

use super::{ordinal_suffix, take_keyword, take_literal};
use crate::functions::memo::Memo;

/// Each comes before any that it begins with.
const KEYWORDS: &str = ", . 0 9 B C D EEEE FM G L MI PL PR RN SG SP S TH V";

enum Item {
    /// `9`, `0` or the point. Each takes one character of the number, or pads it.
    Slot {
        is_zero: bool,
    },
    Comma,
    /// `MI`, `PL` or `SG`: a sign at a fixed place, shown for these values.
    Sign {
        if_negative: bool,
        if_positive: bool,
    },
    Ordinal {
        in_capitals: bool,
    },
    Literal(String),
}

/// The sign that stays next to the digits.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Anchored {
    #[default]
    MinusOrSpace,
    Before,
    After,
    Brackets,
    None,
}

#[derive(Default)]
struct Template {
    items: Vec<Item>,
    whole_digits: usize,
    fraction_digits: usize,
    has_point: bool,
    /// From this slot on, zeros pad the whole part.
    first_zero: Option<usize>,
    /// How many digits there are up to the last `0`.
    through_last_zero: usize,
    is_filled: bool,
    sign: Anchored,
}

pub fn exact(number: &Numeric, template: &str) -> Result<String> {
    let template = Template::of(template)?;
    let rounded = number.round(template.fraction_digits as i32, Rounding::HalfAwayFromZero)?;
    template.fill(&rounded.to_string(), template.fraction_digits)
}

/// No more digits are shown than the type is sure of.
pub fn float(number: f64, sure_digits: u32, template: &str) -> Result<String> {
    let template = Template::of(template)?;
    let special = (!number.is_finite()).then(|| Numeric::from_float(number, 1).to_string());
    let whole = special.clone().unwrap_or_else(|| format!("{number:.0}"));
    let room = (sure_digits as usize).saturating_sub(whole.trim_start_matches('-').len());
    let fraction_digits = template.fraction_digits.min(room);
    template
        .fill(&special.unwrap_or_else(|| format!("{number:.fraction_digits$}")), fraction_digits)
}

fn refused(what: &str) -> Error {
    Error::unsupported(format!("{what} in this template of to_char"))
}

impl Template {
    fn of(template: &str) -> Result<Rc<Template>> {
        thread_local!(static PARSED: Memo<Template> = const { Memo::new() });
        PARSED.with(|parsed| parsed.get(template, (), || Template::parse(template)))
    }

    fn parse(mut rest: &str) -> Result<Template> {
        let mut template = Template::default();
        // How many digits come before `S`.
        let (mut has_sign, mut before_sign) = (false, None);
        while !rest.is_empty() {
            let in_capitals = rest.starts_with('T');
            let Some(keyword) =
                KEYWORDS.split(' ').find(|keyword| take_keyword(&mut rest, keyword))
            else {
                template.items.push(Item::Literal(take_literal(&mut rest)));
                continue;
            };
            let is_sign = matches!(keyword, "S" | "PR" | "MI" | "PL" | "SG");
            if is_sign && std::mem::replace(&mut has_sign, true) {
                return Err(refused("a second sign"));
            }
            match keyword {
                "9" | "0" if template.sign != Anchored::Brackets => {
                    template.add_digit(keyword == "0")
                }
                "." | "D" if !template.has_point => {
                    template.has_point = true;
                    template.items.push(Item::Slot { is_zero: false });
                }
                "," | "G" => template.items.push(Item::Comma),
                "L" => template.items.push(Item::Literal(" ".to_owned())),
                "TH" => template.items.push(Item::Ordinal { in_capitals }),
                "FM" => template.is_filled = true,
                "PR" => template.sign = Anchored::Brackets,
                "S" if template.has_point => template.sign = Anchored::After,
                "S" => before_sign = Some(template.whole_digits),
                "MI" | "PL" | "SG" => {
                    template.sign = if keyword == "PL" { template.sign } else { Anchored::None };
                    template.items.push(Item::Sign {
                        if_negative: keyword != "PL",
                        if_positive: keyword != "MI",
                    });
                }
                _ => return Err(refused(&format!("\"{keyword}\""))),
            }
        }
        if let Some(digits) = before_sign {
            template.sign =
                if digits == template.whole_digits { Anchored::After } else { Anchored::Before };
        }
        Ok(template)
    }

    fn add_digit(&mut self, is_zero: bool) {
        if is_zero && !self.has_point {
            self.first_zero.get_or_insert(self.whole_digits);
        }
        *(if self.has_point { &mut self.fraction_digits } else { &mut self.whole_digits }) += 1;
        if is_zero {
            self.through_last_zero = self.whole_digits + self.fraction_digits;
        }
        self.items.push(Item::Slot { is_zero });
    }

    /// What goes before and after the digits.
    fn signs(&self, is_negative: bool) -> (&'static str, &'static str) {
        let (sign, blank) =
            (if is_negative { "-" } else { "+" }, if self.is_filled { "" } else { " " });
        match self.sign {
            Anchored::MinusOrSpace => (if is_negative { "-" } else { blank }, ""),
            Anchored::Before => (sign, ""),
            Anchored::After => ("", sign),
            Anchored::Brackets if is_negative => ("<", ">"),
            Anchored::Brackets => (blank, blank),
            Anchored::None => ("", ""),
        }
    }

    /// `number` is already rounded to `fraction_digits`.
    fn fill(&self, number: &str, fraction_digits: usize) -> Result<String> {
        let (is_negative, magnitude) = (number.starts_with('-'), number.trim_start_matches('-'));
        let padding = self.whole_digits.checked_sub(magnitude.find('.').unwrap_or(magnitude.len()));
        let hashes = || "#".repeat(self.whole_digits) + "." + &"#".repeat(fraction_digits);
        let digits = padding.map_or_else(hashes, |_| magnitude.to_owned());
        let padding = padding.unwrap_or(0);

        // Fill mode drops zeros from the end, back to the last `0` of the template.
        let last_shown = (self.is_filled && self.has_point && digits.contains('.')).then(|| {
            let forced = self.through_last_zero.saturating_sub(padding).min(digits.len() - 1);
            forced.max(digits.trim_end_matches('0').len() - 1)
        });
        let has_no_fraction = last_shown.is_some_and(|last| digits.as_bytes()[last] == b'.');
        let drops_zero =
            self.first_zero.is_none() && digits.starts_with('0') && fraction_digits > 0;
        let first_shown = self.first_zero.map_or(padding, |zero| zero.min(padding));
        let sign_slot = first_shown + usize::from(drops_zero && !has_no_fraction);
        let slots = self.whole_digits + fraction_digits + usize::from(self.has_point);

        let ((before, after), blank) =
            (self.signs(is_negative), if self.is_filled { "" } else { " " });
        let (mut out, mut slot, mut after_digit) = (String::new(), 0, false);
        for item in &self.items {
            match item {
                Item::Slot { is_zero } => {
                    out.push_str(if slot == sign_slot { before } else { "" });
                    let (text, is_digit) =
                        match slot.checked_sub(padding).map(|at| (at, digits.get(at..=at))) {
                            None if slot < first_shown => (blank, false),
                            None => ("0", true),
                            Some((_, Some("."))) => (".", false),
                            Some((at, _))
                                if !is_zero
                                    && last_shown
                                        .is_some_and(|last| at.min(digits.len()) > last) =>
                            {
                                ("", false)
                            }
                            // With no digit left for a slot, PostgreSQL's text ends.
                            Some((_, None)) => return Ok(out),
                            Some((0, _)) if drops_zero => {
                                (if has_no_fraction { "0" } else { blank }, false)
                            }
                            Some((_, Some(digit))) => (digit, true),
                        };
                    (slot, after_digit) = (slot + 1, is_digit);
                    out.extend([text, if slot == slots { after } else { "" }]);
                }
                Item::Comma => out.push_str(if after_digit { "," } else { blank }),
                Item::Sign { if_negative: true, .. } if is_negative => out.push('-'),
                Item::Sign { if_positive: true, .. } if !is_negative => out.push('+'),
                Item::Sign { .. } => out.push_str(blank),
                Item::Ordinal { .. }
                    if is_negative || self.has_point || digits.starts_with('#') => {}
                Item::Ordinal { .. } if !digits.ends_with(|last: char| last.is_ascii_digit()) => {
                    return Err(refused("the ordinal of what is no number"));
                }
                Item::Ordinal { in_capitals } => {
                    out.push_str(&ordinal_suffix(&digits, *in_capitals))
                }
                Item::Literal(text) => out.push_str(text),
            }
        }
        Ok(out)
    }
}

//! How times, lists of names and a login's options are written.

use super::*;

/// In milliseconds, from the largest.
pub(super) const TIME_UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

pub fn parse_milliseconds(text: &str) -> Option<u64> {
    let number = text.trim().trim_end_matches(char::is_alphabetic);
    let unit = match &text.trim()[number.len()..] {
        "" => 1,
        unit => TIME_UNITS.iter().find(|(name, _)| *name == unit)?.1,
    };
    let milliseconds = (number.trim().parse::<f64>().ok()? * unit as f64).round();
    (0.0..=f64::from(i32::MAX)).contains(&milliseconds).then_some(milliseconds as u64)
}

pub(super) fn print_milliseconds(milliseconds: u64) -> String {
    match TIME_UNITS.iter().find(|(_, size)| milliseconds.is_multiple_of(*size)) {
        Some((unit, size)) if milliseconds > 0 => format!("{}{unit}", milliseconds / size),
        _ => milliseconds.to_string(),
    }
}

/// Identifiers with commas between them. `None` if it is not such a list.
pub(super) fn parse_names(list: &str) -> Option<Vec<String>> {
    let (mut names, mut rest) = (Vec::new(), list.trim_matches(types::is_space));
    while !rest.is_empty() {
        if !names.is_empty() {
            rest = rest.strip_prefix(',')?.trim_start_matches(types::is_space);
        }
        let mut parts = Vec::new();
        while let Some(quoted) = rest.strip_prefix('"') {
            let (part, after) = quoted.split_once('"')?;
            parts.push(part);
            rest = after;
        }
        names.push(if parts.is_empty() {
            let end = rest.find(|it| it == ',' || types::is_space(it)).unwrap_or(rest.len());
            let name = rest.split_at(end);
            rest = name.1;
            Some(name.0.to_ascii_lowercase()).filter(|name| !name.is_empty())?
        } else {
            parts.join("\"")
        });
        rest = rest.trim_start_matches(types::is_space);
    }
    names.iter_mut().for_each(|name| name.truncate(name.floor_char_boundary(IDENTIFIER_BYTES_MAX)));
    Some(names.into_iter().filter(|name| !name.is_empty()).collect())
}

/// libpq's `options`: `-c name=value` or `--name=value`, with a backslash before a value's spaces.
pub(super) fn parse_options(options: &str) -> Result<Vec<(String, String)>> {
    let (mut words, mut word, mut characters) = (Vec::new(), String::new(), options.chars());
    while let Some(character) = characters.next() {
        match character {
            '\\' => word.extend(characters.next()),
            _ if types::is_space(character) => words.push(std::mem::take(&mut word)),
            _ => word.push(character),
        }
    }
    let words = words.into_iter().chain([word]).filter(|word| !word.is_empty() && word != "-c");
    let setting = |word: String| {
        let setting = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(&word);
        let invalid =
            || SqlState::SYNTAX_ERROR.error(format!("invalid option for the server: {word}"));
        let (name, value) = setting.split_once('=').ok_or_else(invalid)?;
        Ok((name.replace('-', "_"), value.to_owned()))
    };
    words.map(setting).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_read_and_shown_as_postgresql_does() {
        let shown = |text| parse_milliseconds(text).map(print_milliseconds);
        for (text, expected) in [("0", "0"), ("5000", "5s"), ("1.5 s", "1500ms"), ("120s", "2min")]
        {
            assert_eq!(shown(text).as_deref(), Some(expected));
        }
        assert!(
            ["", "-1", "soon", "5 weeks", "30d", "NaN"].iter().all(|text| shown(text).is_none())
        );
    }

    #[test]
    fn lists_and_options_are_taken_apart() {
        assert_eq!(
            parse_names(r#" "$user", Public,"A, ""b""","" "#).unwrap(),
            ["$user", "public", r#"A, "b""#]
        );
        assert!([r#""a"#, "a,", ",a", "a b"].iter().all(|list| parse_names(list).is_none()));
        let options = parse_options(r"-c a=1 -cb=x\ y  --c-d=2").unwrap();
        let options: Vec<_> =
            options.iter().map(|(name, value)| format!("{name}:{value}")).collect();
        assert_eq!(options, ["a:1", "b:x y", "c_d:2"]);
    }
}

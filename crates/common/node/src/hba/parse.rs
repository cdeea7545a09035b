//! The text of a `pg_hba.conf`. What would not mean here what it means to PostgreSQL is refused.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use anyhow::{Context, Result, anyhow, bail, ensure};
use ipnet::IpNet;
use regex_automata::meta::Regex;

use super::{Method, Name, Rule};

/// Every node's configuration has the text, and every login goes through it.
const BYTES_MAX: usize = 1 << 20;

const FIELDS: &str = "a line is TYPE DATABASE USER ADDRESS METHOD, such as \"host all all 10.0.0.0/8 scram-sha-256\"";

#[derive(Default)]
struct Word {
    text: String,
    /// It is then no keyword.
    is_quoted: bool,
}

/// Bytes that are not text are replaced, which matters only outside comments.
pub fn decode(bytes: &[u8]) -> String {
    let wide = |bytes: &[u8], unit: fn([u8; 2]) -> u16| {
        String::from_utf16_lossy(&Vec::from_iter(bytes.as_chunks().0.iter().copied().map(unit)))
    };
    let text = match bytes {
        [0xFF, 0xFE, rest @ ..] => wide(rest, u16::from_le_bytes),
        [0xFE, 0xFF, rest @ ..] => wide(rest, u16::from_be_bytes),
        [0xEF, 0xBB, 0xBF, rest @ ..] | rest => String::from_utf8_lossy(rest).into_owned(),
    };
    text.replace("\r\n", "\n").replace('\r', "\n")
}

pub fn rules(text: &str) -> Result<Vec<Rule>> {
    ensure!(text.len() <= BYTES_MAX, "pg_hba.conf is over the limit of 1 MiB");
    let (mut rules, mut lines) = (Vec::new(), text.lines().zip(1..));
    while let Some((first, number)) = lines.next() {
        let mut line = first.to_owned();
        while line.ends_with('\\') {
            line.pop();
            line += lines.next().map_or("", |(next, _)| next);
        }
        let parsed = fields(&line).and_then(|fields| rule(&fields, number));
        rules.extend(parsed.map_err(|why| anyhow!("line {number} of pg_hba.conf: {why:#}"))?);
    }
    ensure!(
        !rules.is_empty(),
        "pg_hba.conf has no host, hostssl or hostnossl line for any database, so nobody could connect"
    );
    Ok(rules)
}

/// Each is a list with commas. A comma joins words only if it follows the first at once.
fn fields(line: &str) -> Result<Vec<Vec<Word>>> {
    let (mut fields, mut letters) = (Vec::<Vec<Word>>::new(), line.chars().peekable());
    let mut is_joined = false;
    loop {
        while letters.next_if(|it| matches!(it, ' ' | '\t' | ',')).is_some() {}
        let mut word = match letters.peek() {
            None | Some('#') => return Ok(fields),
            Some(first) => Word { is_quoted: *first == '"', ..Word::default() },
        };
        let mut is_inside = false;
        while let Some(letter) =
            letters.next_if(|it| is_inside || !matches!(it, ' ' | '\t' | ',' | '#'))
        {
            match letter {
                '"' if is_inside && letters.next_if_eq(&'"').is_some() => word.text.push('"'),
                '"' => is_inside = !is_inside,
                '\0' | char::REPLACEMENT_CHARACTER => bail!("it is not in UTF-8; save it as that"),
                '\u{200B}'..='\u{200F}' | '\u{2018}'..='\u{201F}' | '\u{FEFF}' if !is_inside => {
                    bail!("it has the character U+{:04X}; type it again", u32::from(letter))
                }
                _ if letter.is_whitespace() && !is_inside => {
                    bail!("it has U+{:04X} in place of a plain space", u32::from(letter))
                }
                _ => word.text.push(letter),
            }
        }
        ensure!(!is_inside, "a quotation mark is not closed");
        match fields.last_mut().filter(|_| is_joined) {
            Some(list) => list.push(word),
            None => fields.push(vec![word]),
        }
        is_joined = letters.peek() == Some(&',');
    }
}

/// `None` for a line that no connection here can match: there are no Unix sockets, GSSAPI or physical replication.
fn rule(fields: &[Vec<Word>], line: usize) -> Result<Option<Rule>> {
    let Some((kind, rest)) = fields.split_first() else { return Ok(None) };
    let is_encrypted = match only(kind)? {
        "local" | "hostgssenc" => return Ok(None),
        "host" | "hostnogssenc" => None,
        "hostssl" => Some(true),
        "hostnossl" => Some(false),
        kind @ ("include" | "include_if_exists" | "include_dir") => {
            bail!("{kind} is not supported; put those lines in this file")
        }
        kind => bail!("{kind:?} is not a type of connection, such as host or hostssl"),
    };
    let [databases, users, address, rest @ ..] = rest else { bail!("it ends early; {FIELDS}") };
    let is_physical = |word: &&Word| !word.is_quoted && word.text == "replication";
    let databases = databases.iter().filter(|it| !is_physical(it)).map(database);
    let databases: Vec<_> = databases.collect::<Result<_>>()?;
    if databases.is_empty() {
        return Ok(None);
    }
    let users = users.iter().map(user).collect::<Result<_>>()?;
    let mut rest = rest.iter().map(|field| only(field));
    let networks = networks(only(address)?, || rest.next())?;
    let method = match rest.next().with_context(|| format!("it has no method; {FIELDS}"))?? {
        "scram-sha-256" | "md5" | "password" => Method::Password,
        "trust" => Method::Trust,
        "reject" => Method::Reject,
        method => bail!("the method {method:?} is not supported; use scram-sha-256 or reject"),
    };
    if let Some(option) = rest.next() {
        // Its value may be a password.
        let name = option?.split('=').next().unwrap_or_default();
        bail!("the option {name:?} is not supported, nor is any other");
    }
    Ok(Some(Rule { line, is_encrypted, databases, users, networks, method }))
}

fn only(field: &[Word]) -> Result<&str> {
    match field {
        [word] => Ok(&word.text),
        _ => bail!("only databases and users can be lists; give each address a line of its own"),
    }
}

fn database(word: &Word) -> Result<Name> {
    match &*word.text {
        "sameuser" if !word.is_quoted => Ok(Name::SameUser),
        "samerole" | "samegroup" if !word.is_quoted => Ok(Name::SameRole),
        _ => name(word),
    }
}

fn user(word: &Word) -> Result<Name> {
    match word.text.strip_prefix('+') {
        Some(group) if !word.is_quoted => Ok(Name::MemberOf(group.to_owned())),
        _ => name(word),
    }
}

fn name(Word { text, is_quoted }: &Word) -> Result<Name> {
    if let Some(pattern) = text.strip_prefix('/') {
        // PostgreSQL gives the other escapes with a letter a meaning of its own.
        let escaped = pattern.split("\\\\").flat_map(|it| it.split('\\').skip(1));
        let is_foreign =
            |it: &char| it.is_alphanumeric() && !"dDsSwW".contains(*it) || "<>".contains(*it);
        if let Some(letter) = escaped.filter_map(|it| it.chars().next()).find(is_foreign) {
            bail!("\\{letter} is not supported in a regular expression");
        }
        let pattern = Regex::new(&format!("(?s){pattern}"));
        return pattern
            .map(Name::Like)
            .map_err(|_| anyhow!("{text:?} is not a regular expression, or not a supported one"));
    }
    ensure!(
        *is_quoted || !text.starts_with('@'),
        "a file of names, {text}, is not supported; list them here, or use +ROLE"
    );
    Ok(if text == "all" && !is_quoted { Name::All } else { Name::Exactly(text.clone()) })
}

fn networks<'a>(
    address: &str,
    next_field: impl FnOnce() -> Option<Result<&'a str>>,
) -> Result<Vec<IpNet>> {
    if address == "all" {
        return Ok(vec![IpNet::V4(Default::default()), IpNet::V6(Default::default())]);
    }
    if address.eq_ignore_ascii_case("localhost") {
        let both = [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()];
        return Ok(both.map(IpNet::from).into());
    }
    let (host, bits) = address.split_once('/').map_or((address, None), |it| (it.0, Some(it.1)));
    let host: IpAddr = host.parse().ok().with_context(|| {
        format!(
            "{address:?} is not a network such as 10.0.0.0/8; hosts' names, samehost and samenet are not supported"
        )
    })?;
    ensure!(host == host.to_canonical(), "write {address} as an IPv4 address");
    let network = match bits {
        Some(bits) => bits.parse().ok().and_then(|bits| IpNet::new(host, bits).ok()),
        None => {
            let mask = next_field().transpose()?.and_then(|mask| mask.parse::<IpAddr>().ok());
            let mask = mask.filter(|mask| mask.is_ipv4() == host.is_ipv4());
            mask.and_then(|mask| IpNet::with_netmask(host, mask).ok())
        }
    };
    let whole = IpNet::from(host);
    Ok(vec![network.with_context(|| format!("{address} needs a valid mask, as in {whole}"))?])
}

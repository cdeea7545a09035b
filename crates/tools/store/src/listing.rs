//! Lists a tree of files in S3's order, a page at a time, reading only directories that can matter.

use std::fs;
use std::io;
use std::path::Path;

use crate::bucket::Version;

pub struct Query {
    pub prefix: String,
    /// Only keys greater than this.
    pub after: String,
    /// Report a directory as one common prefix instead of its contents.
    pub shallow: bool,
    pub entries_max: usize,
}

#[derive(Default)]
pub struct Listing {
    /// In byte order. Those without a version are common prefixes.
    pub entries: Vec<(String, Option<Version>)>,
    pub truncated: bool,
}

pub fn list(root: &Path, query: &Query) -> io::Result<Listing> {
    let mut listing = Listing::default();
    visit(root, "", query, &mut listing)?;
    Ok(listing)
}

fn visit(
    directory: &Path,
    directory_key: &str,
    query: &Query,
    listing: &mut Listing,
) -> io::Result<()> {
    // A directory sorts as its name and a slash, as do all the keys in it.
    let mut children = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if let Some(name) = entry.file_name().to_str() {
            let slash = if entry.file_type()?.is_dir() { "/" } else { "" };
            children.push((format!("{directory_key}{name}{slash}"), entry));
        }
    }
    children.sort_unstable_by(|(left, _), (right, _)| left.cmp(right));

    for (key, entry) in children {
        let is_directory = key.ends_with('/');
        let matches = key.starts_with(&query.prefix);
        let is_later = key > query.after;
        let descend = is_directory && (query.prefix.starts_with(&key) || matches && !query.shallow);
        if descend {
            if is_later || query.after.starts_with(&key) {
                visit(&entry.path(), &key, query, listing)?;
            }
        } else if matches && is_later {
            if listing.entries.len() == query.entries_max {
                listing.truncated = true;
            } else {
                let version =
                    if is_directory { None } else { Some(Version::of(&entry.metadata()?)?) };
                listing.entries.push((key, version));
            }
        }
        if listing.truncated {
            break;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const KEYS: [&str; 9] = ["a-b", "a.b/c", "a/b/c", "a/b/d", "a/b0", "a/c", "a0", "b/a/a/a", "c"];

    /// What S3 defines a listing to be.
    fn expected(prefix: &str, shallow: bool) -> Vec<String> {
        let rolled_up = |key: &str| match key[prefix.len()..].find('/') {
            Some(slash) if shallow => key[..=prefix.len() + slash].to_owned(),
            _ => key.to_owned(),
        };
        let keys: BTreeSet<_> =
            KEYS.into_iter().filter(|key| key.starts_with(prefix)).map(rolled_up).collect();
        keys.into_iter().collect()
    }

    #[test]
    fn pages_add_up_to_the_definition_for_every_prefix() {
        let root = tempfile::tempdir().unwrap();
        for key in KEYS {
            let path = root.path().join(key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, key).unwrap();
        }
        let prefixes = KEYS.iter().flat_map(|key| (0..=key.len()).map(|length| &key[..length]));
        for prefix in prefixes.chain(["../", "/", "d"]) {
            for (shallow, entries_max) in [(false, 1), (false, 100), (true, 1), (true, 2)] {
                let mut keys: Vec<String> = Vec::new();
                loop {
                    let after = keys.last().cloned().unwrap_or_default();
                    let query = Query { prefix: prefix.to_owned(), after, shallow, entries_max };
                    let page = list(root.path(), &query).unwrap();
                    keys.extend(page.entries.into_iter().map(|(key, _)| key));
                    if !page.truncated {
                        break;
                    }
                }
                assert_eq!(keys, expected(prefix, shallow), "prefix {prefix:?}, shallow {shallow}");
            }
        }
    }
}

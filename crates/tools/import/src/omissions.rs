//! Finds what `pg_dump` leaves out without a word, by asking the source and the copy the same questions.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::builtins;
use crate::members::{Extension, by_extension};
use crate::server::{Server, as_json, ask, run};
use crate::snapshot::{BEGIN, Snapshot};
use crate::twin::{self, Contents, Recipe};

const NAMED_MAX: usize = 20;

/// The members of extensions have [a list of their own](crate::members::listing). The collations that PostgreSQL takes from the machine are no user's.
/// Names are not quoted, since a later PostgreSQL has more keywords.
pub const LISTING: &str = r"
    WITH members AS (SELECT classid, objid FROM pg_depend WHERE deptype = 'e'),
    schemas AS (SELECT oid, nspname, nspname IN ('pg_catalog', 'information_schema') AS is_system FROM pg_namespace WHERE nspname !~ '^pg_(temp|toast)'),
    relations AS (SELECT c.oid, relkind, is_system, format('%s.%s', nspname, relname) AS name FROM pg_class c JOIN schemas n ON n.oid = relnamespace
                  WHERE c.oid >= 16384)
    SELECT format('the relation %s', name) AS name, '' AS value FROM relations
    WHERE relkind IN ('r', 'p', 'm') OR relkind IN ('v', 'S', 'f', 'c') AND is_system AND ('pg_class'::regclass, oid) NOT IN (TABLE members)
    UNION ALL SELECT format('the %s %s.%s', kind, nspname, name), value FROM (
        SELECT tableoid, oid, 'function', pronamespace, proname, oidvectortypes(proargtypes) FROM pg_proc
        UNION ALL SELECT tableoid, oid, 'operator', oprnamespace, oprname, concat(oprleft::regtype, oprright::regtype) FROM pg_operator
        UNION ALL SELECT tableoid, oid, 'type', typnamespace, typname, '' FROM pg_type WHERE typelem = 0 AND typrelid = 0
        UNION ALL SELECT tableoid, oid, 'collation', collnamespace, collname, '' FROM pg_collation
        WHERE collname !~ '-x-icu$' AND collname NOT IN (concat(collcollate), regexp_replace(concat(collcollate), '\.[^@]*', ''))
        UNION ALL SELECT tableoid, oid, 'conversion', connamespace, conname, '' FROM pg_conversion
        UNION ALL SELECT tableoid, oid, 'operator class', opcnamespace, opcname, '' FROM pg_opclass
        UNION ALL SELECT tableoid, oid, 'operator family', opfnamespace, opfname, '' FROM pg_opfamily
        UNION ALL SELECT tableoid, oid, 'statistics object', stxnamespace, stxname, '' FROM pg_statistic_ext
        UNION ALL SELECT tableoid, oid, 'text search parser', prsnamespace, prsname, '' FROM pg_ts_parser
        UNION ALL SELECT tableoid, oid, 'text search template', tmplnamespace, tmplname, '' FROM pg_ts_template
    ) objects (class, object, kind, schema, name, value) JOIN schemas n ON n.oid = schema
    WHERE is_system AND object >= 16384 AND (class, object) NOT IN (TABLE members)
    UNION ALL SELECT format('the text search dictionary %s.%s', nspname, dictname), concat(dictinitoption)
    FROM pg_ts_dict JOIN schemas n ON n.oid = dictnamespace
    UNION ALL SELECT format('the text search configuration %s.%s', nspname, cfgname), array(
        SELECT concat(maptokentype, dictname) FROM pg_ts_config_map JOIN pg_ts_dict d ON d.oid = mapdict
        WHERE mapcfg = c.oid ORDER BY maptokentype, mapseqno)::text
    FROM pg_ts_config c JOIN schemas n ON n.oid = cfgnamespace
    UNION ALL SELECT format('the default of the domain %s.%s', nspname, typname), (typdefaultbin IS NULL)::text
    FROM pg_type t JOIN schemas n ON n.oid = typnamespace WHERE typtype = 'd' AND t.oid >= 16384 AND (t.tableoid, t.oid) NOT IN (TABLE members)
    UNION ALL SELECT format('the half-detached partition %s', name), '' FROM pg_inherits i JOIN relations ON oid = inhrelid
    WHERE to_jsonb(i) ->> 'inhdetachpending' = 'true'
    UNION ALL SELECT format('the invalid unique index %s', name), '' FROM pg_index JOIN relations ON oid = indexrelid
    WHERE relkind = 'i' AND indisready AND NOT indisvalid AND indisunique
    UNION ALL SELECT format('the altered triggers of the constraint %s on %s', conname, name), tgenabled::text
    FROM pg_trigger JOIN pg_constraint k ON k.oid = tgconstraint JOIN relations r ON r.oid = tgrelid
    WHERE tgisinternal AND contype <> 't' AND tgenabled <> 'O'";

#[derive(Clone, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Trait {
    name: String,
    value: String,
}

/// What the source has that no dump has.
pub struct Omissions {
    source: Server,
    traits: Vec<Trait>,
    contents: Contents,
    recipe: Recipe,
}

/// The names of what the source has changed, by extension, or under `None` for what is built in. What has met no twin has no entry.
type Changes<'a> = BTreeMap<Option<&'a str>, BTreeSet<String>>;

impl Omissions {
    pub async fn of(source: &Snapshot) -> Result<Omissions> {
        let (session, traits) = ask(source.session().await?, &as_json(LISTING)).await?;
        let (session, recipe) = Recipe::read(session, &source.encoding).await?;
        let (_, contents) = Contents::read(session).await?;
        Ok(Omissions { source: source.server.clone(), traits, contents, recipe })
    }

    /// Fails unless the `copy` has it too, or it is as PostgreSQL or an extension made it.
    ///
    /// It gives a digest of what twins have vouched for. With the same digest, none is made again.
    pub async fn require_none(
        &self,
        copy: &Server,
        vouched: Option<&str>,
        tell: &dyn Fn(&str),
    ) -> Result<String> {
        let kept = BTreeSet::from_iter(copy.query::<Trait>(LISTING).await?);
        let lost = self.traits.iter().filter(|it| !kept.contains(it));
        let mut omitted = BTreeSet::from_iter(lost.map(|it| it.name.clone()));
        let session = run(copy.psql(&[])?, &format!("{BEGIN};")).await?;
        let (_, kept) = Contents::read(session).await?;
        let digest = self.contents.digest();
        if vouched != Some(&digest) {
            omitted.extend(self.changes(copy, &kept, tell).await?.into_values().flatten());
        }
        let kept = by_extension(&kept.members);
        let extensions = by_extension(&self.contents.members);
        omitted.extend(extensions.iter().flat_map(|(name, it)| it.unguarded(kept.get(name))));
        ensure!(
            omitted.is_empty(),
            "no dump has these as the source has them: {}. Finish or undo what is half done there. Give what is built in, \
             or an extension's, its first definition again. Keep your own objects in a schema of your own, and take them out of \
             an extension with ALTER EXTENSION ... DROP. An extension's SECURITY DEFINER function needs a superuser as its owner",
            listed(&omitted)
        );
        for (name, extension) in &extensions {
            for (owner, members) in kept.get(name).into_iter().flat_map(|it| extension.disowned(it))
            {
                tell(&format!(
                    "These members of {name} belong to {owner} at the source, and to the superuser in the copy: {}.",
                    listed(&members)
                ));
            }
        }
        Ok(digest)
    }

    /// The copy is a twin too, as far as it has the source's versions. The source is written only if the cluster cannot vouch for it.
    /// What nothing can vouch for is refused.
    async fn changes(
        &self,
        copy: &Server,
        kept: &Contents,
        tell: &dyn Fn(&str),
    ) -> Result<Changes<'_>> {
        let extensions = by_extension(&self.contents.members);
        let lacks_twin = |changes: &Changes| changes.len() <= extensions.len();
        let mut changes = Changes::new();
        self.compare(kept, &mut changes);
        let is_same_major = changes.contains_key(&None);
        let mut made = None;
        let make = async || {
            let made = twin::contents(copy, &self.recipe, tell).await;
            made.context("cannot make the source's extensions in the cluster")
        };
        if is_same_major && lacks_twin(&changes) {
            self.compare(made.insert(make().await?), &mut changes);
        }
        if lacks_twin(&changes) || changes.values().any(|it| !it.is_empty()) {
            match twin::contents(&self.source, &self.recipe, tell).await {
                Ok(twin) => self.compare(&twin, &mut changes),
                Err(error) => tell(&format!(
                    "The source cannot show what its built-in objects and extensions were like at first: {error:#}."
                )),
            }
        }

        if !is_same_major && lacks_twin(&changes) {
            match twin::of_installation(self.contents.major(), &self.recipe).await {
                Ok(twin) => self.compare(&twin, &mut changes),
                Err(error) => tell(&format!("Nor can this machine: {error:#}.")),
            }
        }

        ensure!(
            changes.contains_key(&None),
            "cannot tell whether the source has changed or dropped built-in objects of its PostgreSQL {}, which no dump would show. \
             Import from its primary, as a role with CREATEDB",
            self.contents.major()
        );
        let kept = by_extension(&kept.members);
        for (name, extension) in &extensions {
            if changes.contains_key(&Some(name)) {
                continue;
            }
            let is_alike = |it: &&Extension| it.version() == extension.version();
            if made.is_none() && kept.get(name).filter(is_alike).is_none() {
                made = Some(make().await?);
            }
            let made = by_extension(made.as_ref().map_or(&[], |it| &it.members));
            let alike = made.get(name).or(kept.get(name)).filter(is_alike);
            let unlike = extension.unlike(kept.get(name));
            ensure!(
                alike.is_some() || unlike.is_empty(),
                "cannot tell whether the source has changed these members of {name}, which differ in the cluster's version, \
                 since neither server can install its version {}: {}. Run ALTER EXTENSION ... UPDATE at the source",
                extension.version(),
                listed(&unlike)
            );
            changes
                .insert(Some(name), extension.unexplained(alike.or(kept.get(name)), copy).await?);
        }
        Ok(changes)
    }

    /// Two builds of one version may differ, so what equals any twin is as it was made.
    fn compare<'a>(&'a self, twin: &Contents, changes: &mut Changes<'a>) {
        let made = by_extension(&twin.members);
        let of_extensions = by_extension(&self.contents.members)
            .into_iter()
            .filter_map(|(name, it)| Some((Some(name), it.changed(made.get(name)?)?)));
        let built_in = builtins::changed(&self.contents.builtins, &twin.builtins);
        for (key, changed) in of_extensions.chain(built_in.map(|it| (None, it))) {
            changes
                .entry(key)
                .and_modify(|it| it.retain(|it| changed.contains(it)))
                .or_insert(changed);
        }
    }
}

fn listed(names: &BTreeSet<String>) -> String {
    let first = Vec::from_iter(names.iter().take(NAMED_MAX).map(String::as_str)).join(", ");
    match names.len().saturating_sub(NAMED_MAX) {
        0 => first,
        more => format!("{first} and {more} more"),
    }
}

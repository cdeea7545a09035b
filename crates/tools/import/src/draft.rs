//! The database that is filled. It has a private name, and takes no user's connection, until it is
//! whole and checked. So all that an import ever has to undo is a database that nobody else has used.

use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use tokio::process::Child;

use crate::Name;
use crate::server::{Server, as_json, ask, literal, quoted};
use crate::settings::{self, CONVENTIONS};

/// The shim lets only a superuser alter a database that is named so.
const PREFIX: &str = "tidemark_import_";
/// A client may log in to the empty database again before it has been renamed.
const ATTEMPTS: u32 = 5;

/// Something that a user has made, if there is anything.
const CONTENTS: &str = "
    SELECT pg_describe_object(class, object, 0) AS name FROM (
        SELECT classid, objid FROM pg_depend JOIN pg_namespace n ON n.oid = refobjid
        WHERE refclassid = n.tableoid AND nspname !~ '^pg_(toast_)?temp_' AND objid >= 16384
        UNION ALL SELECT tableoid, oid FROM pg_class WHERE oid >= 16384 AND relpersistence <> 't'
        UNION ALL SELECT tableoid, oid FROM pg_namespace WHERE oid >= 16384 AND nspname !~ '^(pg_|public$)'
        UNION ALL SELECT 'pg_largeobject'::regclass, oid FROM pg_largeobject_metadata
        UNION ALL SELECT tableoid, oid FROM pg_extension WHERE oid >= 16384
        UNION ALL SELECT tableoid, oid FROM pg_default_acl
        UNION ALL SELECT tableoid, oid FROM pg_foreign_data_wrapper
        UNION ALL SELECT tableoid, oid FROM pg_publication) objects (class, object)
    LIMIT 1";

/// What a database is, apart from its contents.
#[derive(Deserialize)]
pub struct Properties {
    pub oid: i64,
    pub owner: String,
    /// The options of `CREATE DATABASE` that decide how text is stored and compared.
    locale: String,
    /// Those that it has stored, as the ends of an `ALTER`.
    conventions: Vec<String>,
    /// Statements that give them to the copy, once it has its name.
    settings: String,
    access: String,
}

impl Properties {
    pub async fn of(cluster: &Server, name: &str) -> Result<Option<Properties>> {
        Properties::for_copy(cluster, name, name, &[]).await
    }

    /// Of the server's database `name`, for a copy that will be called `copy`.
    pub async fn for_copy(
        server: &Server,
        name: &str,
        copy: &str,
        inherited: &[String],
    ) -> Result<Option<Properties>> {
        let (name, copy, settings) = (literal(name), literal(copy), settings::listing(inherited));
        let query = format!(
            "SELECT d.oid::bigint, pg_get_userbyid(datdba) AS owner,
                format('ENCODING %L LC_COLLATE %L LC_CTYPE %L LOCALE_PROVIDER %s',
                       pg_encoding_to_char(encoding), datcollate, datctype,
                       CASE fields ->> 'datlocprovider'
                           WHEN 'i' THEN concat('icu ICU_LOCALE ', own_locale, ' ICU_RULES ' || quote_literal(fields ->> 'daticurules'))
                           WHEN 'b' THEN 'builtin BUILTIN_LOCALE ' || own_locale ELSE 'libc' END) AS locale,
                array(SELECT clause FROM ({settings}) setting
                      WHERE setdatabase = d.oid AND setrole = 0 AND clause ~* '^SET \"?({CONVENTIONS})\"? TO ') AS conventions,
                array_to_string(array(
                    SELECT format('ALTER %s DATABASE %I %s;',
                                  CASE WHEN setrole <> 0 THEN format('ROLE %I IN', pg_get_userbyid(setrole)) END,
                                  {copy}, clause)
                    FROM ({settings}) setting WHERE setdatabase = d.oid ORDER BY setrole, n), ' ') AS settings,
                format('ALTER DATABASE %1$I OWNER TO %2$I; REVOKE ALL ON DATABASE %1$I FROM %2$I;
                        ALTER DATABASE %1$I CONNECTION LIMIT %3$s IS_TEMPLATE %4$L; COMMENT ON DATABASE %1$I IS %5$L;',
                       {copy}, pg_get_userbyid(datdba), datconnlimit, datistemplate::text,
                       shobj_description(d.oid, 'pg_database')) ||
                array_to_string(array(
                    SELECT format('SET ROLE %I; GRANT %s ON DATABASE %I TO %s%s; RESET ROLE;',
                                  pg_get_userbyid(grantor), privilege_type, {copy},
                                  CASE grantee WHEN 0 THEN 'PUBLIC' ELSE quote_ident(pg_get_userbyid(grantee)) END,
                                  CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END)
                    FROM aclexplode(coalesce(datacl, acldefault('d', datdba)))), ' ') AS access
             FROM pg_database d, to_jsonb(d) fields,
                  quote_literal(coalesce(fields ->> 'datlocale', fields ->> 'daticulocale')) own_locale
             WHERE datname = {name}"
        );
        Ok(server.query(&query).await?.pop())
    }
}

pub struct Draft<'a> {
    cluster: &'a Server,
    pub name: String,
}

impl<'a> Draft<'a> {
    /// Only chooses its name.
    pub fn new(cluster: &'a Server) -> Draft<'a> {
        Draft { cluster, name: format!("{PREFIX}{:016x}", RandomState::new().hash_one(0)) }
    }

    /// Gives a session in it, by which other imports know that it has not been abandoned.
    pub async fn create(&self, like: &Properties) -> Result<Child> {
        let (name, locale) = (&self.name, &like.locale);
        let create = format!(
            "CREATE DATABASE {name} TEMPLATE template0 CONNECTION LIMIT 0 {locale};
             REVOKE ALL ON DATABASE {name} FROM PUBLIC"
        );
        let created = self.cluster.execute(&create).await;
        created.context("cannot make a database with the source's encoding and locale")?;
        let session = self.cluster.database(name).psql(&[])?;
        Ok(ask::<Name>(session, &as_json("SELECT 'here' AS name")).await?.0)
    }

    /// An index may depend on them, by a function that is declared immutable, and so must be built under them.
    pub async fn adopt_conventions(&self, of: [Option<&Properties>; 2]) -> Result<()> {
        let clauses = of.into_iter().flatten().flat_map(|database| &database.conventions);
        let alter = |clause| format!("ALTER DATABASE {} {clause};", self.name);
        self.cluster.execute(&String::from_iter(clauses.map(alter))).await.map(drop)
    }

    /// The `cluster` may have another primary by now.
    pub async fn discard(&self, cluster: &Server) -> Result<()> {
        let discard = format!("DROP DATABASE IF EXISTS {} WITH (FORCE)", self.name);
        cluster.execute(&discard).await.map(drop)
    }

    /// Drops the drafts of imports that were killed.
    pub async fn discard_abandoned(&self, tell: &dyn Fn(&str)) -> Result<()> {
        let abandoned = format!(
            "SELECT datname AS name FROM pg_database d
             WHERE datname ~ '^{PREFIX}[0-9a-f]{{16}}$' AND datconnlimit IN (0, -2) AND NOT EXISTS (
                 SELECT FROM pg_stat_activity WHERE datid = d.oid AND backend_type = 'client backend')"
        );
        for Name { name } in self.cluster.query(&abandoned).await? {
            // This fails if its import has connected since.
            if self.cluster.execute(&format!("DROP DATABASE {name}")).await.is_ok() {
                tell(&format!("Dropped {name}, which an earlier import had left unfinished."));
            }
        }
        Ok(())
    }

    /// Gives it the name, in one transaction. An `empty` database of that name makes way for it, and
    /// passes on its settings, owner and grants.
    pub async fn publish(
        &self,
        name: &str,
        source: &Properties,
        empty: Option<&Properties>,
    ) -> Result<()> {
        let rename = format!("ALTER DATABASE {} RENAME TO {};", self.name, quoted(name));
        let Some(empty) = empty else {
            let script = format!("BEGIN; {rename} {} {} COMMIT", source.settings, source.access);
            return self.cluster.execute(&script).await.map(drop);
        };
        // No session can rename its own database.
        let elsewhere = "SELECT datname AS name FROM pg_database \
                         WHERE datallowconn AND datconnlimit NOT IN (0, -2) ORDER BY oid";
        let elsewhere = self.cluster.query::<Name>(elsewhere).await?;
        let elsewhere = elsewhere.iter().find(|database| database.name != name);
        let cluster =
            self.cluster.database(&elsewhere.context("no other database takes connections")?.name);
        let aside = self.name.replace(PREFIX, "tidemark_replaced_");

        for attempt in 1.. {
            let now = Properties::of(&cluster, name).await?.filter(|now| now.oid == empty.oid);
            let now = now.with_context(|| format!("the database {name} was dropped meanwhile"))?;
            require_empty(&cluster, name).await?;
            let script = format!(
                "BEGIN; SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datid = {};
                 ALTER DATABASE {} RENAME TO {aside}; {rename} {} {} {} COMMIT",
                now.oid,
                quoted(name),
                source.settings,
                now.settings,
                now.access
            );
            match cluster.execute(&script).await {
                Ok(_) => break,
                Err(error) if attempt == ATTEMPTS => return Err(error),
                Err(_) => {}
            }
        }
        // Only now can nobody commit to it any more.
        if let Some(Name { name: object }) = cluster.database(&aside).query(CONTENTS).await?.pop() {
            bail!(
                "the copy is whole, but {object} was made in {name} just before the copy took its \
                 place; it is now in the database {aside}"
            );
        }
        let discard = format!("ALTER DATABASE {aside} IS_TEMPLATE false; DROP DATABASE {aside}");
        let discarded = cluster.execute(&discard).await.map(drop);
        discarded
            .with_context(|| format!("the copy is whole, but the empty {aside} is left; drop it"))
    }
}

pub async fn require_empty(cluster: &Server, name: &str) -> Result<()> {
    let contents = cluster.database(name).query::<Name>(CONTENTS).await?;
    ensure!(
        contents.is_empty(),
        "the cluster's database {name} is not empty, for it has {}; \
         --database names another to import into",
        contents[0].name
    );
    Ok(())
}

//! Generated conversations among sessions whose settings differ. The settings are PostgreSQL's own
//! list, so none is left out because we did not think of it.

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use testkit::Cluster;

use crate::gauge;
use crate::stage::{Company, assert_has_batched, differences, start, transcript};

const SCHEMA: &str = include_str!("generated.sql");
const SETTINGS_PER_CONVERSATION: usize = 4;
const TRANSACTIONS: usize = 60;
const SESSIONS: usize = 4;

/// Each setting that a session can change, with values that it takes. Those with a unit only grow,
/// so that no answer depends on the clock or on the depth of the stack. The probes' errors
/// would end a session that had `exit_on_error`.
const DRAW_SETTINGS: &str = "
    CREATE FUNCTION pg_temp.takes(name text, value text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        PERFORM set_config(name, value, true); RAISE SQLSTATE 'TAKEN';
    EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE = 'TAKEN'; END $$;
    LOAD 'pg_trgm';
    SELECT name, array_agg(DISTINCT value) FROM pg_settings, unnest(setting || CASE
        WHEN vartype = 'bool' THEN '{on,off}'
        WHEN vartype = 'enum' THEN enumvals
        WHEN vartype = 'string' THEN '{C,C.UTF-8,Asia/Tokyo,German,\"SQL,DMY\",LATIN1,Australia,simple,all,x}'
        WHEN unit IN ('ms', 's') THEN '{30min,10min}'
        WHEN unit IS NOT NULL THEN ARRAY[(abs(setting::numeric) * 2 + 1e6)::text, (setting::numeric * 2)::text]
        ELSE ARRAY[min_val, (setting::numeric + 1)::text, (setting::numeric * 2)::text] END) value
    WHERE context IN ('user', 'superuser') AND name !~ '^transaction_|^exit_on_error' AND value <> ''
        AND pg_temp.takes(name, value)
    GROUP BY name ORDER BY name";

/// `pg_settings` does not show these, or the values that make them matter.
const TENANTS: [(&str, &[&str]); 3] = [
    ("search_path", &["whole,public", "cents,public"]),
    ("app.tenant", &["first", "second"]),
    ("role", &["other", "none"]),
];

/// The gateway's `LIMITS.md` names these as the settings that caches are shared across.
fn is_harmless(name: &str) -> bool {
    ["application_name", "synchronous_commit", "lock_timeout", "statement_timeout"].contains(&name)
        || name.starts_with("default_transaction_")
        || (name.starts_with("idle_") && name.ends_with("session_timeout"))
}

const CONSTANTS: &str = r"(1 / 3.0)::float8, 'ab'::bytea, :keeping 'a\\b',
    to_tsvector('cats'), 'A' ~* 'a', to_char(1.5, 'L9D9'), format('%I', 'a')";

/// A session that meets these keeps its backend, and then leaves no trace for that reason alone.
const KEEPING_CONSTANTS: &str = "'01/02/2020 03:04'::timestamptz,
    '2020-01-02 03:04 EST'::timestamptz, '-1 2:03'::interval, '{NULL}'::text[], NULL::int = NULL,
    (1 / 3.0)::float8::text, 'ab'::bytea::text, quote_ident('a'),";
const KEEPING_DECLARATION: &str = "amount account.balance%TYPE := 19.4949; feeling mood := 'glad';";
const MOVING_DECLARATION: &str = "amount numeric(12, 0) := 19.4949; feeling text := 'glad';";

const APART: &[Company] = &[Company::None, Company::Displacing];

const PROBES: &[&str] = &[
    "SELECT public.settings()",
    "SELECT public.in_sql()",
    "SELECT public.in_expression()",
    "SELECT public.in_query()",
    "SELECT public.in_declaration()",
    "SELECT public.in_names()",
    "SELECT public.in_constants()",
    "SELECT public.in_cast()",
    "SELECT ROW(:constants)::text",
    "SELECT n::public.checked FROM public.parent",
    "SELECT n FROM public.guarded",
    "SELECT * FROM public.seen",
    "SELECT 'cat' OPERATOR(public.%) 'cart'",
    "INSERT INTO public.indexed VALUES ('twin'), ('twin') RETURNING n",
    "INSERT INTO public.parted VALUES ('homeless') RETURNING n",
    "INSERT INTO public.child VALUES (1) RETURNING child::text",
];

/// A backend of its own goes on using what it made before its session changed a setting, until the
/// catalogs happen to change. That is left to chance in PostgreSQL too, so here they do change.
const TOUCH_CATALOGS: &str = "admin Q UPDATE pg_proc SET oid = oid WHERE oid > 16383 AND prolang <> 13;
    UPDATE pg_class SET oid = oid WHERE oid > 16383; UPDATE pg_namespace SET oid = oid WHERE oid > 16383;
    UPDATE pg_constraint SET oid = oid WHERE oid > 16383";

struct Setting {
    name: String,
    values: Vec<String>,
}

/// How a session's transactions come by settings that end with them.
#[derive(Clone, Default)]
enum Habit {
    #[default]
    None,
    /// This statement comes first.
    Begins(String),
    /// This function runs the probe.
    Calls(String),
}

struct Generator<'a> {
    rng: &'a mut StdRng,
    settings: Vec<&'a Setting>,
    user: &'static str,
    probes: Vec<String>,
    habits: [Habit; SESSIONS],
    /// After each transaction, so many probes are transactions of their own.
    lone_probes: usize,
    lines: Vec<String>,
}

impl Generator<'_> {
    fn assignment(&mut self) -> (String, String) {
        let setting = self.settings.choose(self.rng).unwrap();
        (setting.name.clone(), setting.values.choose(self.rng).unwrap().clone())
    }

    fn say(&mut self, session: usize, messages: &str) {
        self.lines.push(format!("s{session} {messages}"));
    }

    /// Most sessions differ in one setting or none, so that no other difference can hide a leak.
    fn log_in(&mut self, session: usize) {
        let ((name, value), user) = (self.assignment(), self.user);
        let target = ["DATABASE postgres".to_owned(), format!("ROLE {user}")];
        let target = target.choose(self.rng).unwrap();
        match self.rng.random_range(0..6) {
            0 => self.say(session, &format!("logs in user={user}; {name}={value}")),
            1 => {
                let set = format!("SELECT set_config('{name}', '{value}', true)");
                let store = format!("ALTER {target} SET {name} FROM CURRENT; RESET ROLE");
                if name != "role" {
                    self.lines.push(format!("admin Q {set}; {store}"));
                }
                self.say(session, &format!("logs in user={user}"));
                self.lines.push(format!("admin Q ALTER {target} RESET ALL"));
            }
            _ => self.say(session, &format!("logs in user={user}")),
        }
        self.say(session, "Q DO 'BEGIN END'; SELECT public.show_limit()");
        let prepare = |(number, probe)| match number % 2 {
            0 => format!("P p{number} {probe} | S"),
            _ => format!("Q PREPARE p{number} AS {probe}"),
        };
        let all: Vec<_> = self.probes.iter().enumerate().map(prepare).collect();
        self.say(session, &all.join(" | "));
        self.habits[session] = Habit::None;
        if self.rng.random_bool(0.6) {
            self.change(session);
        }
    }

    fn change(&mut self, session: usize) {
        let (name, value) = self.assignment();
        let set = |is_local| format!("SELECT set_config('{name}', '{value}', {is_local})");
        let assign = if name == "search_path" { value.clone() } else { format!("'{value}'") };
        match self.rng.random_range(0..10) {
            0 => self.say(session, &format!("Q SET {name} = {assign}")),
            1 => self.say(session, &format!("Q {}", set(false))),
            2 => self.say(session, "Q RESET ALL; RESET ROLE"),
            3 => self.habits[session] = Habit::None,
            4 | 5 => self.habits[session] = Habit::Begins(format!("SET LOCAL {name} = {assign}")),
            6 => self.habits[session] = Habit::Begins(set(true)),
            7 => self.habits[session] = Habit::Calls("public.as_owner".to_owned()),
            _ => {
                let function = format!("public.with_setting_{}", self.lines.len());
                self.lines.push(format!(
                    "admin Q CREATE FUNCTION {function}(probe text) RETURNS text SET {name} = {assign}
                     LANGUAGE plpgsql AS 'DECLARE it text; BEGIN EXECUTE probe INTO it; RETURN it; END'"
                ));
                self.habits[session] = Habit::Calls(function);
            }
        }
        self.lines.push(TOUCH_CATALOGS.to_owned());
    }

    fn transaction(&mut self, session: usize) {
        let mut messages = vec!["Q BEGIN".to_owned()];
        if let Habit::Begins(statement) = &self.habits[session] {
            messages.push(format!("Q SAVEPOINT s; {statement}"));
        }
        for (number, probe) in self.probes.iter().enumerate() {
            let is_prepared = self.rng.random();
            let text = if is_prepared { format!("EXECUTE p{number}") } else { probe.clone() };
            let run = match &self.habits[session] {
                Habit::Calls(function) => format!("Q SELECT {function}($${text}$$)"),
                _ if is_prepared && self.rng.random() => format!("B p{number} | E | S"),
                _ => format!("Q {text}"),
            };
            messages.push(format!("Q SAVEPOINT p | {run} | Q ROLLBACK TO p"));
        }
        let ends = ["Q COMMIT", "Q ROLLBACK", "Q ROLLBACK TO s | Q COMMIT"];
        messages.push(ends.choose(self.rng).unwrap().to_string());
        self.say(session, &messages.join(" | "));
        // A backend of its own would answer them by what it has made under the transaction's settings.
        let has_habit = !matches!(self.habits[session], Habit::None);
        for _ in 0..if has_habit { 0 } else { self.lone_probes } {
            let reads = self.probes.iter().enumerate().filter(|it| it.1.starts_with("SELECT"));
            let (number, probe) = reads.choose(self.rng).unwrap();
            let ways = [format!("B p{number} | E | S"), format!("Q {probe}")];
            let way = ways.choose(self.rng).unwrap();
            self.say(session, way);
        }
    }

    /// No session speaks twice in a row, so each finds the backend as another has left it.
    fn conversation(mut self) -> Vec<String> {
        self.lines.push("admin logs in".to_owned());
        (0..SESSIONS).for_each(|session| self.log_in(session));
        let mut session = 0;
        for _ in 0..TRANSACTIONS {
            session = (session + self.rng.random_range(1..SESSIONS)) % SESSIONS;
            match self.rng.random_range(0..20) {
                0 => self.log_in(session),
                1..=3 => self.change(session),
                _ => {}
            }
            self.transaction(session);
        }
        self.lines
    }
}

async fn all_settings(cluster: &Cluster) -> Vec<Setting> {
    let (preparations, query) = DRAW_SETTINGS.rsplit_once(';').unwrap();
    let client = cluster.connect().await;
    client.batch_execute(preparations).await.unwrap();
    let rows = client.query(query, &[]).await.unwrap();
    rows.iter().map(|row| Setting { name: row.get(0), values: row.get(1) }).collect()
}

/// What the server logs about its own work, which a client can ask to see, is not an answer.
fn answers(mut said: Vec<Vec<String>>) -> Vec<Vec<String>> {
    let is_log = |it: &String| it.starts_with("N SLOG") || it.starts_with("N SDEBUG");
    said.iter_mut().for_each(|messages| messages.retain(|it| !is_log(it)));
    said
}

#[tokio::test]
async fn sessions_with_other_settings_leave_no_trace() {
    compare(KEEPING_CONSTANTS, KEEPING_DECLARATION, APART).await;
}

#[tokio::test]
async fn sessions_with_other_settings_leave_no_trace_though_none_keeps_its_backend() {
    let cold_share = compare("", MOVING_DECLARATION, APART).await;
    assert!(cold_share > 0.25, "the sessions have hardly shared backends: {cold_share}");
}

#[tokio::test]
async fn sessions_with_other_settings_leave_no_trace_in_batches() {
    compare("", MOVING_DECLARATION, &[Company::Twins]).await;
}

/// Returns how often a session has met another's caches, for each transaction.
async fn compare(more_constants: &str, declaration: &str, companies: &[Company]) -> f64 {
    let has_batches = companies.contains(&Company::Twins);
    let constants = CONSTANTS.replace(":keeping", more_constants);
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (seed, count) = (number("TIDEMARK_SEED", 1), number("TIDEMARK_CONVERSATIONS", 8));
    let (cluster, primary) = start().await;
    let mut rng = StdRng::seed_from_u64(seed);
    let mut settings = all_settings(&cluster).await;
    assert!(settings.len() > 150, "only {} settings were drawn", settings.len());
    settings.shuffle(&mut rng);
    let tenants = TENANTS.map(|(name, values)| Setting {
        name: name.to_owned(),
        values: values.iter().map(|it| it.to_string()).collect(),
    });

    let mut to_draw = settings.iter().cycle();
    let (mut found, mut cold_moves) = (Vec::new(), 0);
    for round in 0..count {
        let drawn = to_draw.by_ref().take(SETTINGS_PER_CONVERSATION);
        let settings: Vec<_> = drawn.chain(&tenants).collect();
        let shown = settings.iter().filter(|it| !is_harmless(&it.name));
        let shown = shown.map(|it| format!("pg_catalog.current_setting('{}', true)", it.name));
        let schema = SCHEMA.replace(":settings", &shown.collect::<Vec<_>>().join(", "));
        let schema = schema.replace(":constants", &constants).replace(":declaration", declaration);
        let lines = Generator {
            user: ["postgres", "visitor"].choose(&mut rng).unwrap(),
            rng: &mut rng,
            settings,
            probes: PROBES.iter().map(|it| it.replace(":constants", &constants)).collect(),
            habits: Default::default(),
            lone_probes: if has_batches { 6 } else { 0 },
            lines: Vec::new(),
        }
        .conversation();
        let lines: Vec<_> = lines.iter().map(String::as_str).collect();

        let hold = async |node, company| {
            answers(transcript(&cluster, node, &schema, company, &lines).await)
        };
        let own = hold(&primary, Company::None).await;
        for &company in companies {
            let before = gauge(&cluster, "cold_moves_total").await;
            let all = differences(&lines, &own, &hold("gateway-1", company).await);
            if matches!(company, Company::None) {
                cold_moves += gauge(&cluster, "cold_moves_total").await - before;
            }
            let describe =
                |first| format!("{round}, {company:?}: {} differ, first {first}", all.len());
            found.extend(all.first().map(describe));
        }
    }
    assert!(
        found.is_empty(),
        "with the seed {seed}, conversation {}",
        found.join("\n\nconversation ")
    );
    if has_batches {
        assert_has_batched(&cluster).await;
    }
    cold_moves as f64 / (count as f64 * TRANSACTIONS as f64)
}

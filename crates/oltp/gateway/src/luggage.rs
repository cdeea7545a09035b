//! What a session takes from one backend to the next.
//!
//! The shim writes it and the shim reads it. The gateway only keeps the newest of each section, and
//! leaves out what a backend already has.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::{Buf, BufMut, BytesMut};
use rustc_hash::{FxHashMap, FxHashSet};
use shim::pooling::*;
use tokio::time::Instant;

use crate::protocol::{self, DatabaseId, HEADER_BYTES, ProcessId, RoleId, violation};
use crate::shape::{Habit, Shape};
use crate::turns::Crowding;
use crate::waiting::Timeouts;

type DefinitionId = [u8; DEFINITION_ID_BYTES];

/// While all sessions' luggage is more, one that is not light keeps its backend, where the primary's limits apply.
const CHARGED_BYTES_MAX: usize = 256 << 20;
const LIGHT_BYTES: usize = 16 << 10;
const ENVELOPE_BYTES_USUAL: usize = 768;

/// Only for an heir: the client has waited for the request that goes along, so that is dropped if it leaves.
pub const FLAG_HAS_WAITED: u8 = 128;

static CHARGED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// So many bytes count for as long as it lives.
#[derive(Default)]
struct Charge(usize);

impl Charge {
    fn new(bytes: usize) -> Charge {
        CHARGED_BYTES.fetch_add(bytes, Relaxed);
        Charge(bytes)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        CHARGED_BYTES.fetch_sub(self.0, Relaxed);
    }
}

/// What the shim says before a ReadyForQuery outside a transaction.
pub struct Report<'a> {
    pub messages_taken: u64,
    flags: u8,
    sections: Vec<(u8, &'a [u8])>,
}

impl<'a> Report<'a> {
    pub fn parse(message: &'a [u8]) -> io::Result<Report<'a>> {
        let mut rest = &message[HEADER_BYTES..];
        let messages_taken = rest.try_get_u64().map_err(malformed)?;
        if rest.try_get_u8() != Ok(REPORT_VERSION) {
            return Err(violation("the primary pools by another version than the gateway"));
        }
        let flags = rest.try_get_u8().map_err(malformed)?;
        let mut sections = Vec::new();
        while let Ok(tag) = rest.try_get_u8() {
            let length = rest.try_get_u32().map_err(malformed)? as usize;
            sections.push((tag, rest.split_off(..length).ok_or_else(|| malformed(()))?));
        }
        Ok(Report { messages_taken, flags, sections })
    }

    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    /// Of the backend, by its login's report.
    pub fn pooling_version(&self) -> u8 {
        let section = self.sections.iter().find(|(tag, _)| *tag == SECTION_POOLING_VERSION);
        section.and_then(|(_, bytes)| bytes.first().copied()).unwrap_or(REPORT_VERSION)
    }

    pub fn identity(&self) -> io::Result<Identity> {
        let section = self.sections.iter().find(|(tag, _)| *tag == SECTION_IDENTITY);
        let section = section.filter(|(_, bytes)| bytes.len() > Identity::NAMES_AT);
        section.map(|(_, bytes)| Identity((*bytes).into())).ok_or_else(|| malformed(()))
    }

    /// A login's report has one.
    pub fn origin(&self) -> io::Result<Origin> {
        let section = self.sections.iter().find(|(tag, _)| *tag == SECTION_ORIGIN);
        section.and_then(|(_, bytes)| (*bytes).try_into().ok()).ok_or_else(|| malformed(()))
    }
}

pub type Origin = [u8; ORIGIN_BYTES];

pub fn put_section(output: &mut BytesMut, tag: u8, section: &[u8]) {
    output.put_u8(tag);
    output.put_u32(section.len() as u32);
    output.put_slice(section);
}

fn malformed<T>(_: T) -> io::Error {
    violation("the primary's report on a session is malformed")
}

/// What a backend keeps from its login for good. Sessions share backends only where it is equal.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Identity(Arc<[u8]>);

impl Identity {
    const PASSWORD: Range<usize> = 1..9;
    const ROLE_AT: usize = 9;
    const DATABASE_AT: usize = 13;
    const NAMES_AT: usize = 17;

    fn is_superuser(&self) -> bool {
        self.0[0] != 0
    }

    pub fn role(&self) -> RoleId {
        RoleId((&self.0[Identity::ROLE_AT..]).get_u32())
    }

    pub fn database(&self) -> DatabaseId {
        DatabaseId((&self.0[Identity::DATABASE_AT..]).get_u32())
    }

    pub fn startup_parameters(&self) -> &[u8] {
        &self.0[Identity::NAMES_AT..]
    }

    /// Whether the role and the database are the same, though the role's powers may have changed.
    pub fn is_same_login(&self, other: &Identity) -> bool {
        self.0[Identity::ROLE_AT..] == other.0[Identity::ROLE_AT..]
    }

    pub fn password_mark(&self) -> Vec<u8> {
        self.0[Identity::PASSWORD].to_vec()
    }

    pub fn with_password_of(&self, other: &Identity) -> Identity {
        let mut bytes = self.0.to_vec();
        bytes[Identity::PASSWORD].copy_from_slice(&other.0[Identity::PASSWORD]);
        Identity(bytes.into())
    }
}

/// Prepared statements' definitions, so that thousands of sessions keep one copy of each.
#[derive(Default)]
pub struct Definitions(FxHashMap<DefinitionId, Weak<Definition>>);

struct Definition {
    id: DefinitionId,
    section: Box<[u8]>,
    _charge: Charge,
}

impl Definitions {
    fn share(&mut self, section: &[u8]) -> io::Result<Arc<Definition>> {
        let id = *section.first_chunk().ok_or_else(|| malformed(()))?;
        let kept = self.0.entry(id).or_default();
        Ok(kept.upgrade().unwrap_or_else(|| {
            let _charge = Charge::new(section.len());
            let definition = Arc::new(Definition { id, section: section.into(), _charge });
            *kept = Arc::downgrade(&definition);
            definition
        }))
    }

    pub fn forget_unused(&mut self) {
        self.0.retain(|_, definition| definition.strong_count() > 0);
    }
}

/// The same for sessions whose settings let them share caches. It only helps to choose a backend:
/// the shim compares the settings themselves.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Likeness([u8; 8]);

/// When it was made.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Moment(Instant);

impl Default for Moment {
    fn default() -> Moment {
        Moment(Instant::now())
    }
}

/// What a backend has of past sessions' luggage.
#[derive(Default)]
pub struct Furnishing {
    settings: Option<Arc<[u8]>>,
    /// Whose caches it has, unless they will serve nobody else.
    pub warm_for: Option<Likeness>,
    /// Nothing in its caches is older.
    fresh_since: Moment,
    /// The mark of its sessions' password, if it was opened under another.
    pub old_password: Option<Vec<u8>>,
    definitions: FxHashSet<DefinitionId>,
}

/// What a backend had before a session's message was written for it.
pub struct Undo {
    settings: Option<Arc<[u8]>>,
    fresh_since: Moment,
    new_definitions: Vec<DefinitionId>,
}

impl Furnishing {
    /// For a message that the backend has never read. The last that was written is taken back first.
    pub fn take_back(&mut self, undo: Undo) {
        (self.settings, self.fresh_since) = (undo.settings, undo.fresh_since);
        for id in &undo.new_definitions {
            self.definitions.remove(id);
        }
    }

    /// The sections that a session needs in this backend, and might not in another.
    fn provide(&mut self, needs: &Needs, output: &mut BytesMut) -> Undo {
        let mut put = |tag, section: &[u8]| put_section(output, tag, section);
        let mut undo = Undo {
            settings: self.settings.replace(needs.settings.clone()),
            fresh_since: self.fresh_since,
            new_definitions: Vec::new(),
        };
        if let Some(mark) = &self.old_password {
            put(SECTION_OLD_PASSWORD, mark);
        }
        if needs.logged_in >= self.fresh_since {
            self.fresh_since = Moment::default();
            put(SECTION_NEWCOMER, &[]);
        }
        if undo.settings != self.settings {
            put(SECTION_SETTINGS, &needs.settings);
        }
        for definition in needs.definitions.iter() {
            if self.definitions.insert(definition.id) {
                undo.new_definitions.push(definition.id);
                put(SECTION_DEFINITION, &definition.section);
            }
        }
        undo
    }
}

/// The part of a session's luggage that a backend may have already.
#[derive(Clone, Default)]
struct Needs {
    /// When its login began. The client cannot tell that from any later instant of the login.
    logged_in: Moment,
    settings: Arc<[u8]>,
    definitions: Arc<[Arc<Definition>]>,
}

/// A session and its request, for whichever backend its batch gets.
pub struct Envelope {
    needs: Needs,
    /// The other sections, and then the request.
    bytes: BytesMut,
    request_at: usize,
}

impl Envelope {
    /// Appends it as a section of a batch for the backend that has `furnishing`.
    pub fn put(&self, furnishing: &mut Furnishing, output: &mut BytesMut) -> Undo {
        let (sections, request) = self.bytes.split_at(self.request_at);
        put_section(output, SECTION_ENVELOPE, &[]);
        let start = output.len();
        let undo = protocol::put_message(output, MESSAGE_SESSION, |output| {
            let undo = furnishing.provide(&self.needs, output);
            output.put_slice(sections);
            undo
        });
        output.put_slice(request);
        let length = (output.len() - start) as u32;
        output[start - 4..start].copy_from_slice(&length.to_be_bytes());
        undo
    }
}

#[derive(Default)]
pub struct Luggage {
    /// As the client was told it.
    pub process_id: ProcessId,
    needs: Needs,
    pub likeness: Likeness,
    pub crowding: Crowding,
    pub habit: Habit,
    /// Of the request that began its last visit.
    pub shape: Shape,
    statements: Vec<u8>,
    sequences: Vec<u8>,
    unnamed: Vec<u8>,
    parameters: Vec<u8>,
    functions: Vec<u8>,
    cursors: Vec<u8>,
    origin: Vec<u8>,
    pub timeouts: Timeouts,
    /// For all but the definitions.
    charge: Charge,
    /// There was no room for it, so the session keeps its backend for good.
    pub is_given_up: bool,
}

impl Luggage {
    /// Takes in what has changed in the backend that has `furnishing`.
    pub fn pack(
        &mut self,
        report: &Report,
        furnishing: &mut Furnishing,
        shared: &parking_lot::Mutex<Definitions>,
    ) -> io::Result<()> {
        self.take_in(report, Some(furnishing), shared)?;
        if !report.sections.is_empty() && !self.has_room() {
            let (process_id, crowding, timeouts) = (self.process_id, self.crowding, self.timeouts);
            *self =
                Luggage { process_id, crowding, timeouts, is_given_up: true, ..Luggage::default() };
        }
        furnishing.warm_for = (!report.has(FLAG_MIXED)).then_some(self.likeness);
        Ok(())
    }

    /// For a session that has left its backend already, and so cannot give its luggage up.
    pub fn pack_after_batch(
        &mut self,
        report: &Report,
        shared: &parking_lot::Mutex<Definitions>,
    ) -> io::Result<()> {
        self.take_in(report, None, shared)
    }

    fn take_in(
        &mut self,
        report: &Report,
        mut furnishing: Option<&mut Furnishing>,
        shared: &parking_lot::Mutex<Definitions>,
    ) -> io::Result<()> {
        let mut new = Vec::new();
        self.timeouts = Timeouts::default();
        for &(tag, section) in &report.sections {
            match tag {
                SECTION_TIMEOUTS => self.timeouts = Timeouts::parse(section).map_err(malformed)?,
                _ if self.is_given_up => {}
                SECTION_UNNAMED => self.unnamed = section.into(),
                SECTION_PARAMETERS => section.clone_into(&mut self.parameters),
                SECTION_FUNCTIONS => section.clone_into(&mut self.functions),
                SECTION_CURSORS => section.clone_into(&mut self.cursors),
                SECTION_ORIGIN => self.origin = section.into(),
                SECTION_SETTINGS => {
                    self.needs.settings = section.into();
                    let unreported = || violation("a session has left a batch with new settings");
                    furnishing.as_mut().ok_or_else(unreported)?.settings =
                        Some(self.needs.settings.clone());
                }
                SECTION_LIKENESS => {
                    self.likeness = Likeness(section.try_into().map_err(malformed)?)
                }
                SECTION_DEFINITION => new.push(shared.lock().share(section)?),
                SECTION_STATEMENTS => {
                    if let Some(furnishing) = &mut furnishing {
                        furnishing.definitions.extend(new.iter().map(|definition| definition.id));
                    }
                    self.name_statements(section, &new)?;
                }
                SECTION_SEQUENCES => section.clone_into(&mut self.sequences),
                _ => {}
            }
        }
        if !report.sections.is_empty() {
            self.weigh();
        }
        self.crowding.note(report.has(FLAG_CONTENDED));
        Ok(())
    }

    /// The origin's last byte keeps a backend from lending a superuser's power. An earlier release's primary did not set it.
    pub fn note_powers_of(&mut self, login: &Identity) {
        if let Some(is_ordinary) = self.origin.last_mut() {
            *is_ordinary = (!login.is_superuser()).into();
        }
    }

    /// Otherwise the backend must drop all its caches before it serves this session.
    pub fn is_older_than(&self, furnishing: &Furnishing) -> bool {
        self.needs.logged_in < furnishing.fresh_since
    }

    pub fn application_name(&self) -> &[u8] {
        let name = self.parameters.split(|&it| it == 0).next().unwrap_or_default();
        &name[..name.len().min(APPLICATION_NAME_BYTES_MAX)]
    }

    fn weigh(&mut self) {
        let sections = [
            &self.needs.settings[..],
            &self.statements,
            &self.sequences,
            &self.unnamed,
            &self.functions,
        ];
        let own_bytes = sections.iter().map(|it| it.len()).sum();
        if own_bytes != self.charge.0 {
            self.charge = Charge::new(own_bytes);
        }
    }

    fn has_room(&self) -> bool {
        let shared_bytes =
            || self.needs.definitions.iter().map(|it| it.section.len()).sum::<usize>();
        CHARGED_BYTES.load(Relaxed) <= CHARGED_BYTES_MAX
            || self.charge.0 + shared_bytes() <= LIGHT_BYTES
    }

    /// No other goes in a batch. So what a session can gain in batches, where it cannot give it up, is bounded.
    pub fn is_light(&self) -> bool {
        self.charge.0 <= LIGHT_BYTES && self.has_room()
    }

    pub fn envelope(&self, request: &[u8]) -> Envelope {
        let mut bytes = BytesMut::with_capacity(ENVELOPE_BYTES_USUAL + request.len());
        self.put_own_sections(&mut bytes);
        let request_at = bytes.len();
        bytes.put_slice(request);
        Envelope { needs: self.needs.clone(), bytes, request_at }
    }

    fn name_statements(&mut self, section: &[u8], new: &[Arc<Definition>]) -> io::Result<()> {
        let known: FxHashMap<_, _> =
            self.needs.definitions.iter().chain(new).map(|it| (it.id, it)).collect();
        let mut rest = section;
        let count =
            if rest.is_empty() { 0 } else { rest.try_get_u32().map_err(malformed)? as usize };
        let ids = rest.as_chunks().0.get(..count).ok_or_else(|| malformed(()))?;
        let named = ids.iter().map(|id| known.get(id).map(|it| Arc::clone(it)));
        self.needs.definitions = named.collect::<Option<_>>().ok_or_else(|| malformed(()))?;
        self.statements = section.into();
        Ok(())
    }

    /// A report from which [`Luggage::pack`] makes all of it again.
    pub fn report(&self, identity: &Identity, has_waited: bool) -> Vec<u8> {
        let (mut report, mut moving_in) = (BytesMut::new(), BytesMut::new());
        self.unpack(&mut Furnishing::default(), &mut moving_in);
        protocol::put_message(&mut report, MESSAGE_SESSION, |output| {
            output.put_u64(0);
            output.put_slice(&[
                REPORT_VERSION,
                FLAG_MAY_LEAVE | if has_waited { FLAG_HAS_WAITED } else { 0 },
            ]);
            put_section(output, SECTION_IDENTITY, &identity.0);
            put_section(output, SECTION_LIKENESS, &self.likeness.0);
            put_section(output, SECTION_TIMEOUTS, &self.timeouts.section());
            output.put_slice(&moving_in[HEADER_BYTES..]);
        });
        report.into()
    }

    /// Appends the message that moves this session into the backend that has `furnishing`.
    pub fn unpack(&self, furnishing: &mut Furnishing, output: &mut BytesMut) {
        protocol::put_message(output, MESSAGE_SESSION, |output| {
            furnishing.provide(&self.needs, output);
            self.put_own_sections(output);
        })
    }

    fn put_own_sections(&self, output: &mut BytesMut) {
        let mut put = |tag, section: &[u8]| put_section(output, tag, section);
        put(SECTION_ID, &self.process_id.0.to_be_bytes());
        put(SECTION_STATEMENTS, &self.statements);
        put(SECTION_SEQUENCES, &self.sequences);
        put(SECTION_UNNAMED, &self.unnamed);
        put(SECTION_PARAMETERS, &self.parameters);
        put(SECTION_FUNCTIONS, &self.functions);
        put(SECTION_CURSORS, &self.cursors);
        put(SECTION_ORIGIN, &self.origin);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heavy_sessions_keep_their_backends_once_the_gateway_is_full() {
        let shared = parking_lot::Mutex::default();
        let session_with = |bytes| {
            let (mut luggage, section) = (Luggage::default(), vec![0; bytes]);
            let sections = vec![(SECTION_UNNAMED, &section[..])];
            let report = Report { messages_taken: 0, flags: FLAG_MAY_LEAVE, sections };
            luggage.pack(&report, &mut Furnishing::default(), &shared).unwrap();
            luggage
        };
        let others = Charge::new(CHARGED_BYTES_MAX - 3 * LIGHT_BYTES);
        let sessions =
            [2 * LIGHT_BYTES, 2 * LIGHT_BYTES, LIGHT_BYTES, LIGHT_BYTES].map(session_with);
        assert_eq!(sessions.each_ref().map(|it| it.is_given_up), [false, true, false, false]);
        assert!(sessions[1].unnamed.is_empty());
        drop(others);
        assert!(!session_with(2 * LIGHT_BYTES).is_given_up);
    }
}

//! What a session takes from one backend to the next.
//!
//! The shim writes it and the shim reads it. The gateway only keeps the newest of each section, and
//! leaves out what a backend already has.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::{Buf, BufMut, BytesMut};
use rustc_hash::{FxHashMap, FxHashSet};
use shim::pooling::*;
use tokio::time::Instant;

use crate::protocol::{self, HEADER_BYTES, ProcessId, RoleId, violation};
use crate::turns::Crowding;

type DefinitionId = [u8; DEFINITION_ID_BYTES];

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
        if rest.try_get_u8() != Ok(POOLING_VERSION) {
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

    pub fn identity(&self) -> io::Result<Identity> {
        let section = self.sections.iter().find(|(tag, _)| *tag == SECTION_IDENTITY);
        let section = section.filter(|(_, bytes)| bytes.len() > Identity::NAMES_AT);
        section.map(|(_, bytes)| Identity((*bytes).into())).ok_or_else(|| malformed(()))
    }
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
    const NAMES_AT: usize = 17;

    pub fn role(&self) -> RoleId {
        RoleId((&self.0[Identity::ROLE_AT..]).get_u32())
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
}

impl Definitions {
    fn share(&mut self, section: &[u8]) -> io::Result<Arc<Definition>> {
        let id = *section.first_chunk().ok_or_else(|| malformed(()))?;
        let kept = self.0.entry(id).or_default();
        Ok(kept.upgrade().unwrap_or_else(|| {
            let definition = Arc::new(Definition { id, section: section.into() });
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
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Likeness([u8; 8]);

/// When it was made.
#[derive(PartialEq, PartialOrd)]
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

#[derive(Default)]
pub struct Luggage {
    /// As the client was told it.
    pub process_id: ProcessId,
    logged_in: Moment,
    libraries: Vec<u8>,
    settings: Arc<[u8]>,
    pub likeness: Likeness,
    pub crowding: Crowding,
    statements: Vec<u8>,
    definitions: Vec<Arc<Definition>>,
    sequences: Vec<u8>,
    /// The client's last Parse of the unnamed statement, which PostgreSQL keeps out of the shim's
    /// reach. Empty if there is none.
    pub unnamed: Vec<u8>,
}

impl Luggage {
    /// Takes in what has changed in the backend that has `furnishing`.
    pub fn pack(
        &mut self,
        report: &Report,
        furnishing: &mut Furnishing,
        shared: &parking_lot::Mutex<Definitions>,
    ) -> io::Result<()> {
        let mut new = Vec::new();
        for &(tag, section) in &report.sections {
            match tag {
                SECTION_LIBRARIES => section.clone_into(&mut self.libraries),
                SECTION_SETTINGS => {
                    self.settings = section.into();
                    furnishing.settings = Some(self.settings.clone());
                }
                SECTION_LIKENESS => {
                    self.likeness = Likeness(section.try_into().map_err(malformed)?)
                }
                SECTION_DEFINITION => new.push(shared.lock().share(section)?),
                SECTION_STATEMENTS => {
                    furnishing.definitions.extend(new.iter().map(|definition| definition.id));
                    self.name_statements(section, &new)?;
                }
                SECTION_SEQUENCES => section.clone_into(&mut self.sequences),
                _ => {}
            }
        }
        self.crowding.note(report.has(FLAG_CONTENDED));
        furnishing.warm_for = (!report.has(FLAG_MIXED)).then_some(self.likeness);
        Ok(())
    }

    fn name_statements(&mut self, section: &[u8], new: &[Arc<Definition>]) -> io::Result<()> {
        let known: FxHashMap<_, _> =
            self.definitions.iter().chain(new).map(|it| (it.id, it)).collect();
        let mut rest = section;
        let count = rest.try_get_u32().map_err(malformed)? as usize;
        let ids = rest.as_chunks().0.get(..count).ok_or_else(|| malformed(()))?;
        let named = ids.iter().map(|id| known.get(id).map(|it| Arc::clone(it)));
        self.definitions = named.collect::<Option<_>>().ok_or_else(|| malformed(()))?;
        section.clone_into(&mut self.statements);
        Ok(())
    }

    /// Appends the message that moves this session into the backend that has `furnishing`.
    pub fn unpack(&self, furnishing: &mut Furnishing, output: &mut BytesMut) {
        protocol::put_message(output, MESSAGE_SESSION, |output| {
            let mut put = |tag, section: &[u8]| {
                output.put_u8(tag);
                output.put_u32(section.len() as u32);
                output.put_slice(section);
            };
            if let Some(mark) = &furnishing.old_password {
                put(SECTION_OLD_PASSWORD, mark);
            }
            if furnishing.fresh_since <= self.logged_in {
                furnishing.fresh_since = Moment::default();
                put(SECTION_NEWCOMER, &[]);
            }
            put(SECTION_LIBRARIES, &self.libraries);
            if furnishing.settings.as_ref() != Some(&self.settings) {
                furnishing.settings = Some(self.settings.clone());
                put(SECTION_SETTINGS, &self.settings);
            }
            for definition in &self.definitions {
                if furnishing.definitions.insert(definition.id) {
                    put(SECTION_DEFINITION, &definition.section);
                }
            }
            put(SECTION_STATEMENTS, &self.statements);
            put(SECTION_SEQUENCES, &self.sequences);
        })
    }
}

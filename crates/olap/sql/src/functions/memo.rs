//! Remembers what was last made of a text, such as a pattern, which seldom changes between rows.

use std::cell::RefCell;
use std::rc::Rc;

use types::{Error, Result};

const ENTRIES_MAX: usize = 16;
const TEXT_BYTES_MAX: usize = 64 << 10;

/// For a `thread_local!`. The newest entry is the last.
pub struct Memo<T, Options = ()>(RefCell<Vec<(String, Options, Rc<T>)>>);

impl<T, Options: PartialEq> Memo<T, Options> {
    pub const fn new() -> Self {
        Memo(RefCell::new(Vec::new()))
    }

    pub fn clear(&self) {
        self.0.take();
    }

    pub fn get(
        &self,
        text: &str,
        options: Options,
        make: impl FnOnce() -> Result<T>,
    ) -> Result<Rc<T>> {
        let mut entries = self.0.borrow_mut();
        if let Some((.., made)) =
            entries.iter().rfind(|entry| entry.0 == text && entry.1 == options)
        {
            return Ok(made.clone());
        }
        if text.len() > TEXT_BYTES_MAX {
            return Err(Error::unsupported("a pattern or template of more than 64 kB"));
        }
        let made = Rc::new(make()?);
        if entries.len() == ENTRIES_MAX {
            entries.remove(0);
        }
        entries.push((text.to_owned(), options, made.clone()));
        Ok(made)
    }
}

//! A way in for the crate `fuzz`.

use bytes::Bytes;
use types::text::Encoding;

use crate::protocol::frontend::{Body, Message};
use crate::protocol::scram::{Binding, Exchange, Verifier};

/// As the two messages of a login, and `first` as an opening and as a tag with its message.
/// `second` also as the data of a `COPY`.
pub fn messages(first: &[u8], second: &[u8]) -> Option<()> {
    let copies = sql::parse("COPY t FROM STDIN; COPY t FROM STDIN CSV; COPY t FROM STDIN BINARY");
    for statement in copies.expect("they are valid") {
        if let sql::Statement::Change(change) = statement
            && let Ok(sql::Action::Copy(_, format)) = change.action
        {
            let _ = format.read(second, 2, types::Version::V18, |_| Ok(()));
        }
    }
    let _ = str::from_utf8(first).map(Verifier::parse);
    if let Ok((exchange, _)) =
        Exchange::begin(Verifier::decoy("user", b"secret"), Binding::NotOffered, first, b"n")
    {
        assert!(exchange.finish(second).is_none(), "no password fits a decoy");
    }
    let body = |bytes| Body::new(Bytes::copy_from_slice(bytes));
    let _ = body(first).opening();
    let (&tag, rest) = first.split_first()?;
    if let Message::Bind(bind) = body(rest).message(tag, Encoding::default()).ok()?? {
        bind.parameter_formats.for_each_of(bind.parameters.len()).ok()?;
    }
    Some(())
}

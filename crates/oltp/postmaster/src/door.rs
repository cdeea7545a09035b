//! Tells a new backend which certificate to show, and whether its client may connect. The shim's end is `door.c`.
//!
//! Both can change while PostgreSQL runs, and a reload would also apply what `ALTER SYSTEM` has only staged.

use std::collections::BTreeSet;
use std::io;

use node::Tls;
use node::hba::{Hba, Login};
use shim::door::{ADMITTED, ASK_CERTIFICATE, ASK_LOGIN, IS_MEMBER, REFUSED};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;

/// PostgreSQL cuts names at 63 bytes.
const WORD_BYTES_MAX: u64 = 256;

const _: () = assert!(
    shim::door::NODE_PROTOCOL.as_bytes().eq_ignore_ascii_case(node::tls::NODE_PROTOCOL.as_bytes())
);

type Backend = BufReader<UnixStream>;

pub async fn serve(listener: UnixListener, tls: Tls, hba: Hba) {
    let mut answering = JoinSet::new();
    loop {
        while answering.try_join_next().is_some() {}
        let Ok((backend, _)) = listener.accept().await else {
            node::bucket::retry::pause().await;
            continue;
        };
        let (mut backend, tls, hba) = (BufReader::new(backend), tls.clone(), hba.as_of_now());
        answering.spawn(async move {
            match backend.read_u8().await? {
                ASK_CERTIFICATE => give_certificate(&mut backend, &tls).await,
                ASK_LOGIN => judge(&mut backend, &hba).await,
                _ => Ok(()),
            }
        });
    }
}

/// The key and the chain in DER, and then an empty item. With only that, the nodes' certificate is shown.
async fn give_certificate(backend: &mut Backend, tls: &Tls) -> io::Result<()> {
    if let Some(own) = tls.own() {
        send(backend, own.key.secret_der()).await?;
        for certificate in &own.chain {
            send(backend, certificate).await?;
        }
    }
    send(backend, &[]).await
}

async fn judge(backend: &mut Backend, hba: &Hba) -> io::Result<()> {
    // An address on a link has that link's name behind it.
    let address = word(backend).await?.split('%').next().unwrap_or_default().parse();
    let (address, is_encrypted) = (address.map_err(io::Error::other)?, word(backend).await? == "1");
    let (database, user) = (word(backend).await?, word(backend).await?);
    let login = Login { address, is_encrypted, database: &database, user: &user };
    let mut memberships = BTreeSet::new();
    for group in hba.groups(login) {
        send(backend, &[&[IS_MEMBER], group.as_bytes()].concat()).await?;
        memberships.extend((backend.read_u8().await? != 0).then_some(group));
    }
    match hba.check(login, |group| memberships.contains(group)) {
        Ok(()) => send(backend, &[ADMITTED]).await,
        Err(why) => send(backend, &[&[REFUSED], why.as_bytes()].concat()).await,
    }
}

async fn word(backend: &mut Backend) -> io::Result<String> {
    let mut bytes = Vec::new();
    backend.take(WORD_BYTES_MAX).read_until(0, &mut bytes).await?;
    let bytes = bytes.strip_suffix(&[0]).ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(String::from_utf8_lossy(bytes).into_owned())
}

async fn send(backend: &mut Backend, item: &[u8]) -> io::Result<()> {
    backend.write_all(&[&(item.len() as u32).to_ne_bytes(), item].concat()).await
}

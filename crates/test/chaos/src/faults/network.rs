//! A network that can be cut: a TCP proxy on loopback from each node to each address that it dials.
//!
//! A cut holds bytes back, as TCP does while its packets are lost. So they arrive late if the
//! connection outlives the cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

const BUFFER_BYTES: usize = 128 << 10;
/// Linux's least.
const RESEND_AFTER: Duration = Duration::from_millis(200);
/// A proxy's kernel answers keepalives and takes data, so a node's own would never give up on a
/// dead connection. This stands in for that.
const PEER_DEAD_AFTER: Duration = Duration::from_secs(30);

/// One direction between two nodes, whichever of them dialled.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Link {
    pub from: String,
    pub to: String,
}

impl Link {
    /// The end of a route that every node may dial. It has the troubles of them all, so it is no way round any.
    pub const ANYONE: &str = "anyone";

    fn stands_for(&self, other: &Link) -> bool {
        let fits = |end: &str, other: &str| end == other || end == Link::ANYONE;
        fits(&self.from, &other.from) && fits(&self.to, &other.to)
    }

    pub fn new(from: &str, to: &str) -> Link {
        Link { from: from.to_owned(), to: to.to_owned() }
    }

    pub fn reversed(&self) -> Link {
        Link::new(&self.to, &self.from)
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Trouble {
    Cut,
    Delay(Duration),
    /// Connections break as soon as they carry anything.
    Reset,
    /// This share of what is sent is lost, and sent again.
    Loss(f64),
    /// Connections that are to carry anything go silent, with no reset.
    BlackHole,
    /// Connections can be made, but half of what they are to carry breaks them.
    LostReplies,
}

/// Faults overlap, so each has its own entry.
#[derive(Default)]
struct Troubles {
    next_id: u64,
    by_id: BTreeMap<u64, (BTreeSet<Link>, Trouble)>,
}

impl Troubles {
    fn on<'a>(&'a self, link: &'a Link) -> impl Iterator<Item = Trouble> + 'a {
        let is_struck = |links: &BTreeSet<Link>| links.iter().any(|it| link.stands_for(it));
        self.by_id.values().filter(move |(links, _)| is_struck(links)).map(|(_, trouble)| *trouble)
    }
}

#[derive(Default)]
pub struct Network {
    troubles: watch::Sender<Troubles>,
    proxies: JoinSet<()>,
}

impl Network {
    /// The address that `link.from` is to dial in place of `address`.
    pub async fn route(&mut self, link: Link, address: &str) -> Result<String> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let proxy_address = listener.local_addr()?.to_string();
        let route =
            Arc::new(Route { link, to: address.to_owned(), troubles: self.troubles.clone() });
        self.proxies.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                if let Ok((dialler, _)) = listener.accept().await {
                    connections.spawn(route.clone().carry(dialler));
                }
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(proxy_address)
    }

    /// Troubles these links for as long as `meanwhile` takes.
    pub async fn trouble<T>(
        &self,
        links: BTreeSet<Link>,
        trouble: Trouble,
        meanwhile: impl Future<Output = T>,
    ) -> T {
        let mut id = 0;
        self.troubles.send_modify(|troubles| {
            id = troubles.next_id;
            troubles.next_id += 1;
            troubles.by_id.insert(id, (links, trouble));
        });
        let outcome = meanwhile.await;
        self.troubles.send_modify(|troubles| drop(troubles.by_id.remove(&id)));
        outcome
    }
}

struct Route {
    link: Link,
    to: String,
    troubles: watch::Sender<Troubles>,
}

impl Route {
    async fn carry(self: Arc<Route>, mut dialler: TcpStream) -> Result<()> {
        let back = self.link.reversed();
        self.cross(&self.link).await?;
        let server = TcpStream::connect(&self.to).await;
        self.cross(&back).await?;
        let mut server = server?;
        dialler.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((from_dialler, to_dialler), (from_server, to_server)) =
            (dialler.split(), server.split());
        tokio::try_join!(
            self.pump(&self.link, from_dialler, to_server),
            self.pump(&back, from_server, to_dialler)
        )?;
        Ok(())
    }

    async fn pump(&self, link: &Link, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> Result<()> {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        loop {
            buffer.clear();
            let read = from.read_buf(&mut buffer).await;
            // The news that a connection has ended has to cross too.
            self.cross(link).await?;
            self.strike_connection(link).await?;
            if read? == 0 {
                return Ok(to.shutdown().await?);
            }
            to.write_all(&buffer).await?;
        }
    }

    async fn cross(&self, link: &Link) -> Result<()> {
        let troubles: Vec<_> = self.troubles.borrow().on(link).collect();
        for trouble in troubles {
            match trouble {
                Trouble::Cut => {
                    let is_open =
                        |now: &Troubles| !now.on(link).any(|it| matches!(it, Trouble::Cut));
                    self.troubles.subscribe().wait_for(is_open).await?;
                }
                Trouble::Delay(delay) => tokio::time::sleep(delay).await,
                Trouble::Reset => bail!("reset"),
                Trouble::Loss(share) => {
                    let losses = (0..5).take_while(|_| rand::random_bool(share)).count();
                    tokio::time::sleep(RESEND_AFTER * ((1 << losses) - 1)).await;
                }
                Trouble::BlackHole | Trouble::LostReplies => {}
            }
        }
        Ok(())
    }

    /// The troubles that let a connection be made first.
    async fn strike_connection(&self, link: &Link) -> Result<()> {
        let troubles: Vec<_> = self.troubles.borrow().on(link).collect();
        for trouble in troubles {
            match trouble {
                Trouble::BlackHole => {
                    tokio::time::sleep(PEER_DEAD_AFTER).await;
                    bail!("timed out");
                }
                Trouble::LostReplies if rand::random() => bail!("reset"),
                _ => {}
            }
        }
        Ok(())
    }
}

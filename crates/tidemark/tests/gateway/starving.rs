//! Keeps a primary's log from the safekeepers for as long as a test likes, while its lease goes on.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use logclient::protocol::Call;
use node::{NodeConfig, Role};
use quorum::Request;
use testkit::Cluster;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

/// `primary-1` reaches the safekeepers through this.
pub struct Valve {
    state: Arc<State>,
    _primary: Child,
}

#[derive(Default)]
struct State {
    is_shut: AtomicBool,
    heartbeats: AtomicUsize,
}

impl Valve {
    pub async fn fit(cluster: &Cluster) -> Valve {
        let (file, state) = (cluster.config_file("primary-1"), Arc::<State>::default());
        let (mut config, old) = (NodeConfig::load(&file).unwrap(), cluster.leader().await);
        for member in config.cluster.members.iter_mut().filter(|it| it.role == Role::Safekeeper) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let own = listener.local_addr().unwrap().to_string();
            let (real, state) = (std::mem::replace(&mut member.address, own), state.clone());
            tokio::spawn(async move {
                while let Ok((caller, _)) = listener.accept().await {
                    tokio::spawn(pass_on(caller, real.clone(), state.clone()));
                }
            });
        }
        cluster.stop_node("primary-1").await;
        std::fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
        let mut primary = Command::new(Cluster::binary());
        primary.args(["primary", "--config"]).arg(file).kill_on_drop(true);
        let valve = Valve { state, _primary: primary.spawn().unwrap() };
        cluster.leader_after(&old).await;
        valve
    }

    pub fn set_shut(&self, is_shut: bool) {
        self.state.is_shut.store(is_shut, SeqCst);
    }

    /// Two to each safekeeper, between which a roll call has had time for hundreds of round trips.
    pub async fn await_heartbeats(&self) {
        let count = || self.state.heartbeats.load(SeqCst);
        let goal = count() + 6;
        testkit::wait_until("heartbeats", async || count() >= goal).await;
    }
}

/// The leader sends again whatever log is dropped here.
async fn pass_on(caller: TcpStream, address: String, state: Arc<State>) -> std::io::Result<()> {
    let safekeeper = TcpStream::connect(address).await?;
    [&caller, &safekeeper].into_iter().try_for_each(|it| it.set_nodelay(true))?;
    let ((mut calls, mut to_caller), (mut answers, mut to_safekeeper)) =
        (caller.into_split(), safekeeper.into_split());
    tokio::spawn(async move { tokio::io::copy(&mut answers, &mut to_caller).await });
    loop {
        let mut frame = vec![0; 8];
        calls.read_exact(&mut frame).await?;
        frame.resize(8 + u32::from_le_bytes(*frame.first_chunk().unwrap()) as usize, 0);
        calls.read_exact(&mut frame[8..]).await?;
        match postcard::from_bytes(&frame[8..]) {
            Ok(Call::Quorum(Request::Append(it))) if it.bytes.is_empty() => {
                state.heartbeats.fetch_add(1, SeqCst);
            }
            Ok(Call::Quorum(Request::Append(_))) if state.is_shut.load(SeqCst) => continue,
            _ => {}
        }
        to_safekeeper.write_all(&frame).await?;
    }
}

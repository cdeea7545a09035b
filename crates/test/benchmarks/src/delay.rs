//! Does to a standby's acknowledgements what `up --ack-delay` does to a safekeeper's.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

/// Gives a port that leads to `server_port`, where what clients send arrives `delay` later.
/// It stays open until the process ends.
pub fn relay(server_port: u16, delay: Duration) -> io::Result<u16> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let port = listener.local_addr()?.port();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            thread::spawn(move || carry(&client, server_port, delay));
        }
    });
    Ok(port)
}

/// On threads, because tokio's timer counts whole milliseconds.
fn carry(mut client: &TcpStream, server_port: u16, delay: Duration) -> io::Result<()> {
    let mut server = &TcpStream::connect((Ipv4Addr::LOCALHOST, server_port))?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    nix::sys::prctl::set_timerslack(1)?;
    let (sent, due) = mpsc::channel::<(Instant, Vec<u8>)>();
    thread::scope(|scope| {
        scope.spawn(move || {
            let _ = io::copy(&mut server, &mut client);
            client.shutdown(Shutdown::Both)
        });
        scope.spawn(move || {
            let _ = due.into_iter().try_for_each(|(at, bytes)| {
                thread::sleep(delay.saturating_sub(at.elapsed()));
                server.write_all(&bytes)
            });
            server.shutdown(Shutdown::Both)
        });
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = client.read(&mut buffer)
            && sent.send((Instant::now(), buffer[..length].to_vec())).is_ok()
        {}
        drop(sent);
    });
    Ok(())
}

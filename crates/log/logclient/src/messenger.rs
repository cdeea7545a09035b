//! Reaches the leader, wherever it is, by way of the safekeepers.

use quorum::{Note, Request};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::protocol::Call;
use crate::{Directory, Link};

pub struct Messenger {
    latest: watch::Sender<Option<Note>>,
    _task: JoinSet<()>,
}

impl Messenger {
    pub fn start(directory: &Directory) -> Messenger {
        let (latest, notes) = watch::channel(None);
        let mut task = JoinSet::new();
        task.spawn(directory.clone().with_each(move |link| pass_on(link, notes.clone())));
        Messenger { latest, _task: task }
    }

    /// It may arrive several times or never, so repeat it until it has had its effect.
    pub fn send(&self, note: Note) {
        self.latest.send_replace(Some(note));
    }
}

async fn pass_on(mut link: Link, mut notes: watch::Receiver<Option<Note>>) {
    while notes.changed().await.is_ok() {
        let Some(note) = notes.borrow_and_update().clone() else { continue };
        // Only an answer shows that a connection still works.
        if link.tell(&Call::Quorum(Request::Note(note))).await.is_ok() {
            link.poll(0, Default::default()).await.ok();
        }
    }
}

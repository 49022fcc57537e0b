//! An unprivileged user of a test's rack.

use std::fs;
use std::os::unix::process::CommandExt;
use std::process::Command;

use sk_protocol::job::User;
use sk_transport::{Endpoint, Peer};

use crate::{Finished, Rack, binary, finish};

/// Has the same number as user and as group, and no entry in `/etc/passwd`.
pub struct Account<'a> {
    rack: &'a Rack,
    pub user: User,
}

impl Rack {
    /// Someone who can log in to the host, and has been given nothing.
    pub fn stranger(&self, uid: u32) -> Account<'_> {
        // The build's own folder may be closed to other users.
        let copy = self.dir().join("splitkernel");
        if !copy.exists() && fs::hard_link(binary(), &copy).is_err() {
            finish(Command::new("cp").arg(binary()).arg(copy)).succeeded();
        }
        Account { rack: self, user: User { uid, gid: uid, groups: vec![uid] } }
    }

    /// Someone with a credential.
    pub fn account(&self, uid: u32) -> Account<'_> {
        self.cli(&format!("credentials --user {uid}:{uid}")).succeeded();
        self.stranger(uid)
    }

    /// For speaking the protocol directly, with one of the credentials in the rack's folder.
    pub fn endpoint(&self, peer: &Peer) -> Endpoint {
        Endpoint::load(self.dir(), peer, true).unwrap()
    }
}

impl Account<'_> {
    /// `splitkernel ARGUMENTS` as this user, not yet started.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(self.rack.dir().join("splitkernel"));
        command.env("SPLITKERNEL_RACK", self.rack.dir()).current_dir("/").args(arguments.split_whitespace());
        command.uid(self.user.uid).gid(self.user.gid);
        command
    }

    #[track_caller]
    pub fn cli(&self, arguments: &str) -> Finished {
        finish(&mut self.command(arguments))
    }

    /// Runs a shell script as a job.
    #[track_caller]
    pub fn shell(&self, script: &str) -> Finished {
        finish(self.command("run -- sh -ec").arg(script))
    }

    pub fn endpoint(&self) -> Endpoint {
        self.rack.endpoint(&Peer::User(self.user.clone()))
    }
}

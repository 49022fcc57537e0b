//! `splitkernel credentials`

use std::fs::{self, DirBuilder, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use sk_protocol::config::RackConfig;
use sk_protocol::job::{Timestamp, User};
use sk_transport::{Authority, Credential, Peer};

use crate::host::Disk;
use crate::job::Queue;
use crate::rack::{CONFIG_FILE, Rack};
use crate::{output, users};

/// A certificate names them all, and must fit in a handshake.
const GROUPS_MAX: usize = 1500;

#[derive(clap::Args)]
pub struct Arguments {
    /// Also let this user in, with the groups that they have on this machine
    #[arg(long, value_name = "NAME|UID[:GID]")]
    user: Vec<String>,
    /// Make this copy of a rack's folder and disks a rack of its own, with a new id and all new credentials
    ///
    /// Neither rack can then reach the other, and the original refuses the copy's disks once they have been used.
    /// Users' credentials must be made again.
    #[arg(long)]
    copy: bool,
    /// Have the running rack refuse all credentials made so far for this user
    ///
    /// The user's jobs stay until `scancel --user` ends them, but can queue no others. A credential made later works.
    #[arg(long, value_name = "NAME|UID", conflicts_with_all = ["user", "copy"])]
    revoke: Option<String>,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    if let Some(user) = &arguments.revoke {
        return revoke(rack, users::uid_of(user)?).await;
    }
    let config = rack.config()?;
    rack.check_trust()?;
    let users: Vec<_> = arguments.user.iter().map(|user| look_up(user)).collect::<Result<_>>()?;
    if arguments.copy {
        check_is_a_copy(rack, &config)?;
        set_all_aside(rack).context("cannot set the old credentials aside")?;
    }
    let mut written = issue_missing(rack, &config)?;
    // A machine without the authority has only a copy of the rack's file.
    if arguments.copy || (config.id.is_none() && Authority::path(rack.dir()).exists()) {
        let on_disks = Disk::rack_ids(&config)?;
        if arguments.copy { rack.give_id_to_copy(on_disks) } else { rack.give_id(on_disks) }?;
        output::notice(format_args!(
            "wrote the rack's id to {}; give every node this file",
            rack.config_path().display()
        ));
    }
    for user in users {
        written.push(issue_to_user(rack, user)?);
    }
    if written.is_empty() {
        output::notice("every node has its credential already");
    }
    written.iter().try_for_each(|path| output::print(path.display()))
}

async fn revoke(rack: &Rack, uid: u32) -> Result<()> {
    let queue = Queue::connect(rack)?;
    // The clock may have been set back since the last credential was made.
    let path = Credential::path(rack.dir(), &Peer::User(User { uid, gid: 0, groups: Vec::new() }));
    let last = Credential::load(&path).and_then(|last| last.time_of_issue()).unwrap_or_default();
    queue.while_rack_is_up(queue.manager.revoke(uid, last.max(Timestamp::now()))).await??;
    let name = users::name_of(uid);
    output::notice(format_args!(
        "user {name}'s credentials are revoked; `scancel --user {name}` ends their jobs"
    ));
    Ok(())
}

/// Nothing proves that, so this looks for signs of the original.
fn check_is_a_copy(rack: &Rack, config: &RackConfig) -> Result<()> {
    let (dir, here) = (rack.dir().display(), std::env::current_dir().unwrap_or_default());
    ensure!(
        here == rack.dir() || !here.join(CONFIG_FILE).exists(),
        "this would change the rack in {dir}, and not the one in this folder; name the copy with --rack, from outside other racks' folders"
    );
    if let Some((name, node)) = config.nodes.iter().find(|(_, node)| Disk::is_claimed(&node.data_dir)) {
        bail!(
            "{dir} is no copy, since {name} runs on {}; check --rack and each data_dir",
            node.data_dir.display()
        );
    }
    Ok(())
}

/// They may be the only ones of a rack that was taken for its copy.
fn set_all_aside(rack: &Rack) -> Result<()> {
    let folder = rack.dir().join("credentials");
    let entries: Vec<_> = match fs::read_dir(&folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries?.collect::<Result<_, _>>()?,
    };
    if folder.is_symlink() {
        return Ok(fs::remove_file(&folder)?);
    }
    let aside = folder.join(format!("replaced-{}", Timestamp::now().0));
    DirBuilder::new().mode(0o700).create(&aside)?;
    entries.iter().try_for_each(|entry| fs::rename(entry.path(), aside.join(entry.file_name())))?;
    output::notice(format_args!(
        "moved the original's credentials to {}; delete it if this is the copy",
        aside.display()
    ));
    Ok(())
}

/// Makes the authority on first use, and credentials for the administrator and each node that has none.
pub fn issue_missing(rack: &Rack, config: &RackConfig) -> Result<Vec<PathBuf>> {
    let peers = config.nodes.keys().copied().map(Peer::Node).chain([Peer::Admin]);
    let (present, missing): (Vec<_>, Vec<_>) =
        peers.partition(|peer| Credential::path(rack.dir(), peer).exists());
    if missing.is_empty() {
        return Ok(Vec::new());
    }
    if present.is_empty() && !Authority::path(rack.dir()).exists() {
        Authority::generate()?.save(&Authority::path(rack.dir()))?;
    }
    let authority = authority(rack)?;
    missing.iter().map(|peer| issue(rack, &authority, peer)).collect()
}

fn issue_to_user(rack: &Rack, user: User) -> Result<PathBuf> {
    let uid = user.uid;
    ensure!(
        user.groups.len() <= GROUPS_MAX,
        "user {uid} is in more than {GROUPS_MAX} groups, which no node would accept; write UID:GID"
    );
    let path = issue(rack, &authority(rack)?, &Peer::User(user))?;
    std::os::unix::fs::chown(&path, Some(uid), None)
        .with_context(|| format!("cannot give {} to its user; try as root", path.display()))?;
    // Users can now reach their own files, and still read no other.
    fs::set_permissions(path.parent().unwrap_or(rack.dir()), Permissions::from_mode(0o711))?;
    Ok(path)
}

fn issue(rack: &Rack, authority: &Authority, peer: &Peer) -> Result<PathBuf> {
    let path = Credential::path(rack.dir(), peer);
    authority.issue(peer)?.save(&path)?;
    Ok(path)
}

fn authority(rack: &Rack) -> Result<Authority> {
    let path = Authority::path(rack.dir());
    ensure!(
        path.exists(),
        "{} is not here; run this as root where the rack's authority is kept",
        path.display()
    );
    Ok(Authority::load(&path)?)
}

/// Asks `id`, so that every source of accounts that the machine is set up for counts.
fn look_up(user: &str) -> Result<User> {
    if let Some((Ok(uid), Ok(gid))) = user.split_once(':').map(|(uid, gid)| (uid.parse(), gid.parse())) {
        return Ok(User { uid, gid, groups: vec![gid] });
    }
    let ids = |option| -> Result<Vec<u32>> {
        let output = Command::new("id").args([option, "--", user]).output().context("cannot run `id`")?;
        let ids: Vec<_> =
            String::from_utf8_lossy(&output.stdout).split_whitespace().flat_map(str::parse).collect();
        ensure!(!ids.is_empty(), "this machine has no user `{user}`; add the account, or write UID:GID");
        Ok(ids)
    };
    Ok(User { uid: ids("-u")?[0], gid: ids("-g")?[0], groups: ids("-G")? })
}

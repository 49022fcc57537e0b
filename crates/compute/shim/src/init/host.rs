//! Makes the job's node its host, whatever the machine is called and however many nodes run on it.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::Context;
use nix::sched::CloneFlags;
use rustix::mount::MountFlags;

use crate::control::Launch;
use crate::node_names::hosts_file;
use crate::sandbox::mounts::{Access, bind};
use crate::sandbox::{BOOT_ID, HOST_FILES_DIR, in_image};

const HOSTS: &str = "/etc/hosts";

/// What needs no job, and so is done ahead.
pub fn prepare() -> anyhow::Result<()> {
    nix::sched::unshare(CloneFlags::CLONE_NEWUTS).context("cannot make a namespace for its host name")?;
    rustix::mount::mount("host", HOST_FILES_DIR, "tmpfs", MountFlags::empty(), c"mode=0755")
        .context("cannot make a folder for its host's files")
}

pub fn enter(launch: &Launch) -> anyhow::Result<()> {
    let name = launch.node.to_string();
    rustix::system::sethostname(name.as_bytes())?;
    let hosts = if launch.has_private_network {
        nix::sched::unshare(CloneFlags::CLONE_NEWNET).context("cannot make its private network")?;
        sk_sys::network::bring_up_loopback().context("cannot start its private network")?;
        // A job that has moved may still use the name of an earlier node.
        let addresses = launch
            .node_addresses
            .keys()
            .chain([&launch.node])
            .map(|&name| (name, Ipv4Addr::LOCALHOST.into()));
        hosts_file(b"127.0.0.1 localhost\n::1 localhost ip6-localhost", launch.node, &addresses.collect())
    } else {
        hosts_file(&fs::read(HOSTS).unwrap_or_default(), launch.node, &launch.node_addresses)
    };
    for (path, contents) in [(HOSTS, hosts), ("/etc/hostname", (name + "\n").into_bytes())] {
        // The image is read-only, so a file that the machine lacks cannot be added.
        if in_image(path).symlink_metadata().is_ok() {
            let own = Path::new(HOST_FILES_DIR).join(path.replace('/', "-"));
            fs::write(&own, contents)?;
            bind(own, in_image(path), Access::ReadOnly)?;
        }
    }
    bind(BOOT_ID, in_image("/proc/sys/kernel/random/boot_id"), Access::ReadOnly)
}

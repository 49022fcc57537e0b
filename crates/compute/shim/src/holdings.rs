//! What a saved job has outside itself: code among the rack's files, and ports and locks on its node.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketType, sockopt};
use sk_manifest::{Backing, FileIndex, FileKind, Inode, InodeIndex, Manifest, Socket, SocketState, Volume};
use sk_protocol::storage::{CodeFile, InodeId};

use crate::bounds::{descriptors, procfs};

/// A job gets three tries, which together outlast the minute for which a closed connection can keep its port.
const PORT_PATIENCE: Duration = Duration::from_secs(21);
const PORT_POLL_PERIOD: Duration = Duration::from_millis(100);
/// Each node writes its own.
const NODES_FILES: [&str; 2] = ["/etc/hosts", "/etc/hostname"];

/// Only the file client knows their versions.
pub fn code_files(manifest: &Manifest) -> Vec<CodeFile> {
    let mut is_program = BTreeMap::new();
    for process in manifest.live_processes() {
        is_program.insert(process.program.0, true);
        for mapping in process.space.mappings.iter().filter(|it| it.protection & libc::PROT_EXEC != 0) {
            if let Backing::File { file, .. } = mapping.backing
                && let Some(inode) = inode_of(manifest, file)
            {
                is_program.entry(inode.0).or_default();
            }
        }
    }
    let describe = |(index, is_program): (usize, bool)| match &manifest.inodes[index] {
        Inode::Stored { volume: Volume::Rack, number, path, .. } => {
            let name = path.to_bytes().rsplit(|&byte| byte == b'/').next().unwrap_or_default();
            let name = String::from_utf8_lossy(name).into_owned();
            Some(CodeFile { inode: InodeId(*number), version: Default::default(), name, is_program })
        }
        _ => None,
    };
    is_program.into_iter().filter_map(describe).collect()
}

/// The inodes of the rack's files that the job can read through a descriptor or a mapping.
pub fn input_files(manifest: &Manifest) -> Vec<u64> {
    let input = |index: usize| match manifest.inodes[inode_of(manifest, FileIndex(index))?.0] {
        Inode::Stored { volume: Volume::Rack, number, is_folder: false, .. } => {
            (manifest.files[index].flags & libc::O_ACCMODE != libc::O_WRONLY).then_some(number)
        }
        _ => None,
    };
    (0..manifest.files.len()).filter_map(input).collect()
}

/// Says why the job must stay on this node while it is suspended. A trial on the same node cannot show these reasons.
pub fn tie_to_node(manifest: &Manifest) -> Option<String> {
    let local_path = |inode: &Inode| match inode {
        Inode::Local { path, .. } => Some(path.to_string_lossy().into_owned()),
        _ => None,
    };
    let descriptors = manifest.live_processes().flat_map(|process| &process.descriptors);
    let of_mappings =
        (0..manifest.files.len()).map(FileIndex).filter(|it| manifest.files[it.0].flock_of_mapping.is_some());
    let locked = descriptors.filter(|it| !it.locks.is_empty()).map(|it| it.file).chain(of_mappings);
    let mut locked = locked.filter_map(|file| inode_of(manifest, file));
    if let Some(path) = locked.find_map(|inode| local_path(&manifest.inodes[inode.0])) {
        return Some(format!("it holds a lock on its node's {path}"));
    }
    let is_nodes = |address: &IpAddr| !address.is_loopback() && !address.is_unspecified();
    let address = bound_sockets(manifest).map(|(_, address)| address.ip().to_canonical()).find(is_nodes);
    let file = || manifest.inodes.iter().filter_map(local_path).find(|path| NODES_FILES.contains(&&**path));
    Some(format!("it uses its node's {}", address.map(|it| format!("address {it}")).or_else(file)?))
}

/// Gives whoever has one of the job's ports, such as its dying original, some time to free it. If that does not happen,
/// the rebuilding fails.
pub fn await_ports(addresses: &[SocketAddr]) {
    let try_bind = |address: &SocketAddr| {
        let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let socket = rustix::net::socket(family, SocketType::STREAM, None)?;
        sockopt::set_socket_reuseaddr(&socket, true)?;
        rustix::net::bind(socket, address)
    };
    let began = Instant::now();
    while began.elapsed() < PORT_PATIENCE && addresses.iter().any(|it| try_bind(it) == Err(Errno::ADDRINUSE))
    {
        std::thread::sleep(PORT_POLL_PERIOD);
    }
}

/// The addresses to which the job must bind again.
pub fn own_ports(manifest: &Manifest) -> Vec<SocketAddr> {
    let own = bound_sockets(manifest).filter(|(it, _)| !matches!(it.state, SocketState::Connected { .. }));
    own.map(|(_, address)| address).collect()
}

/// For the frozen original of a job that has left. Closed in the usual way, its connections would keep its ports for a minute.
pub fn reset_connections_on_close() {
    for socket in descriptors::copy_sockets(&procfs::job_threads()) {
        // After a failure, the job only has to wait before it can come back to this machine.
        _ = sockopt::set_socket_linger(socket, Some(Duration::ZERO));
    }
}

fn inode_of(manifest: &Manifest, file: FileIndex) -> Option<InodeIndex> {
    if let FileKind::Inode { inode, .. } = manifest.files[file.0].kind { Some(inode) } else { None }
}

/// The TCP sockets that have an address. See ip(7) and ipv6(7) for its layout.
fn bound_sockets(manifest: &Manifest) -> impl Iterator<Item = (&Socket, SocketAddr)> {
    manifest.files.iter().filter_map(|file| {
        let FileKind::Socket(socket) = &file.kind else { return None };
        let bytes = socket.address.as_deref()?;
        let host: IpAddr = match socket.family {
            libc::AF_INET => (*bytes.get(4..)?.first_chunk::<4>()?).into(),
            libc::AF_INET6 => (*bytes.get(8..)?.first_chunk::<16>()?).into(),
            _ => return None,
        };
        Some((socket, SocketAddr::new(host, u16::from_be_bytes([bytes[2], bytes[3]]))))
    })
}

//! Connects processes inside jobs to the rack, as their users.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use nix::sys::socket::{getsockopt, sockopt};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Resource, getrlimit};
use sk_protocol::job::User;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::Semaphore;

use crate::jobs::Job;
use crate::monitor::Monitor;

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(500);
const RELAYS_FOR_A_USER_MAX: u64 = 4096;
/// A relay takes two descriptors, and up to five while a machine does not answer.
const NODE_SHARE: u64 = 8;
const USER_SHARE: u64 = 16;
/// So many fit in a greeting, whatever their numbers.
const GREETING_GROUPS_MAX: usize = 150;

pub async fn serve(monitor: Arc<Monitor>, listener: UnixListener) {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(1 << 20);
    let node_slots = Arc::new(Semaphore::new((descriptors / NODE_SHARE) as usize));
    let new_user_slots =
        || Arc::new(Semaphore::new((descriptors / USER_SHARE).min(RELAYS_FOR_A_USER_MAX) as usize));
    let mut by_user = HashMap::<u32, Weak<Semaphore>>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let Some((job, user)) = identify(&monitor, &socket) else { continue };
        let user_slots =
            by_user.get(&job.node.user.uid).and_then(Weak::upgrade).unwrap_or_else(new_user_slots);
        by_user.insert(job.node.user.uid, Arc::downgrade(&user_slots));
        let (Ok(of_user), Ok(of_node)) =
            (user_slots.try_acquire_owned(), node_slots.clone().try_acquire_owned())
        else {
            continue;
        };
        let (context, view) = (monitor.context.clone(), monitor.membership.view());
        let caller = (for_greeting(&user, &job.node.user), job.node.attempt);
        tokio::spawn(async move {
            // A node may have been added or moved since our file was read. Managers are only in that.
            let address_of = |name| {
                let configured = context.config.nodes.get(&name).map(|node| &node.address);
                view.members.get(&name).map(|member| &member.address).or(configured).cloned()
            };
            _ = context.endpoint.relay(socket, caller, &user, address_of).await;
            drop((of_user, of_node));
        });
    }
}

/// Asks the kernel who is calling. Nothing that the caller says counts.
fn identify(monitor: &Monitor, socket: &UnixStream) -> Option<(Arc<Job>, User)> {
    let (caller, pidfd) = (socket.peer_cred().ok()?, getsockopt(socket, sockopt::PeerPidfd).ok()?);
    let job = monitor.jobs.of_process(caller.pid()?)?;
    // If the caller has exited, its pid may be another job's by now.
    if poll(&mut [PollFd::new(&pidfd, PollFlags::IN)], Some(&Timespec::default())) != Ok(0) {
        return None;
    }
    let user = match &job.node.user {
        // Only root's jobs can change their user or groups. A process that has given root up doesn't get it back here.
        User { uid: 0, .. } => {
            User { uid: caller.uid(), gid: caller.gid(), groups: sk_sys::socket::peer_groups(socket).ok()? }
        }
        user if user.uid == caller.uid() => user.clone(),
        _ => return None,
    };
    Some((job, user))
}

fn for_greeting(caller: &User, owner: &User) -> User {
    if caller.uid == owner.uid {
        // The manager knows the job's groups.
        return User { uid: owner.uid, gid: owner.gid, groups: Vec::new() };
    }
    let groups = caller.groups.iter().copied().take(GREETING_GROUPS_MAX).collect();
    User { uid: caller.uid, gid: caller.gid, groups }
}

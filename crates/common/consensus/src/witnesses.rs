//! The managers and the storage nodes each remember the other's group, and so can say which of two groups is the rack's.
//!
//! The disks of one role cannot: two from a later rack beside one of ours look just like two of ours beside an earlier one.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sk_protocol::ids::{GroupId, Role};
use tokio::time::sleep;

use crate::disk::Disk;
use crate::log_file;
use crate::messages::{Call, Request, Response, Testimony};
use crate::network::{Connection, Network};

const PARTNER_FILE: &str = "partner";
const TIMEOUT: Duration = Duration::from_secs(1);
pub const PAUSE: Duration = Duration::from_millis(100);

pub fn partner_of(role: Role) -> Role {
    if role == Role::Manager { Role::Storage } else { Role::Manager }
}

pub async fn ask(witness: &dyn Connection) -> Option<Testimony> {
    match witness.call(Call { group: None, request: Request::Testify }, TIMEOUT).await? {
        Response::Testimony(testimony) => Some(testimony),
        _ => None,
    }
}

/// The group of the rack's other role.
pub struct Partner {
    disk: Arc<dyn Disk>,
    group: Mutex<Option<GroupId>>,
}

impl Partner {
    pub fn open(disk: Arc<dyn Disk>) -> std::io::Result<Self> {
        Ok(Self { group: Mutex::new(log_file::read_records(&*disk, PARTNER_FILE)?.pop()), disk })
    }

    pub fn group(&self) -> Option<GroupId> {
        *self.group.lock()
    }

    /// Once after each start. Never returns.
    pub async fn learn(&self, network: &dyn Network) -> anyhow::Result<()> {
        for witness in network.witnesses().iter().cycle() {
            let Some(group) = ask(&**witness).await.and_then(|testimony| testimony.group) else {
                sleep(PAUSE).await;
                continue;
            };
            if self.group.lock().replace(group) != Some(group) {
                let (disk, mut file) = (self.disk.clone(), log_file::header());
                log_file::push_record(&mut file, &group);
                tokio::task::spawn_blocking(move || disk.keep_if_possible(PARTNER_FILE, &file));
            }
            break;
        }
        std::future::pending().await
    }
}

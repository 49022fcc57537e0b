//! A rack's folder, and how a command reaches the rack that it describes.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use sk_membership::ManagerClient;
use sk_protocol::compute::{JOB_RACK_DIR, RELAY_SOCKET};
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{RackId, Role};
use sk_protocol::job::User;
use sk_transport::{Credential, Endpoint, Peer};
use toml_edit::{DocumentMut, Item, value};

use crate::trust;

const INSTALLED_RACK: &str = "/etc/splitkernel";
const HOST_RACK: &str = "/var/lib/splitkernel/rack";
pub const CONFIG_FILE: &str = "rack.toml";
const TRUSTED_PARTS: [&str; 8] = [
    CONFIG_FILE,
    "rack.toml.new",
    "credentials",
    "credentials/admin.pem",
    "credentials/authority.key",
    "run",
    "logs",
    "disks",
];
/// With less, one late heartbeat would get a healthy node suspected.
const SILENCE_MS_MIN: u64 = 3 * sk_protocol::manager::HEARTBEAT_INTERVAL.as_millis() as u64;
/// One node's failure can stall a job for this long, and must not end it.
const GRACE_SECONDS_MIN: u64 = 3;
/// Any replica answers at once, so a longer silence means that none is there.
const OBSERVER_TIMEOUT: Duration = Duration::from_secs(3);

/// The folder need not exist yet.
#[derive(Clone)]
pub struct Rack {
    dir: PathBuf,
}

impl Rack {
    pub fn locate(chosen: Option<PathBuf>) -> Result<Self> {
        // A job inherits its caller's SPLITKERNEL_RACK, and cannot see that folder.
        if Path::new(JOB_RACK_DIR).exists() {
            return Ok(Self { dir: JOB_RACK_DIR.into() });
        }
        let installed = Path::new(INSTALLED_RACK).join(CONFIG_FILE).exists();
        let dir = chosen.unwrap_or_else(|| if installed { INSTALLED_RACK } else { HOST_RACK }.into());
        // A stranger's link would leave no trace below.
        if is_root() {
            return Ok(Self { dir: trust::resolve(&dir)? });
        }
        Ok(Self { dir: dir.canonicalize().or_else(|_| std::path::absolute(&dir))? })
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// For root, and for whoever runs a node or makes credentials. A user may well use another account's rack.
    pub fn check_trust(&self) -> io::Result<()> {
        trust::check(&self.dir)?;
        TRUSTED_PARTS.iter().try_for_each(|part| trust::check_if_present(&self.dir.join(part)))
    }

    pub fn is_seen_from_a_job(&self) -> bool {
        self.dir == Path::new(JOB_RACK_DIR)
    }

    pub fn config_path(&self) -> PathBuf {
        self.dir.join(CONFIG_FILE)
    }

    /// Where a rack on this host has its files mounted.
    pub fn files_dir(&self) -> PathBuf {
        self.dir.join("files")
    }

    /// Relative disk folders are taken from the rack's folder.
    pub fn config(&self) -> Result<RackConfig> {
        let mut config = self.config_as_written()?;
        for node in config.nodes.values_mut() {
            node.data_dir = self.dir.join(&node.data_dir);
        }
        Ok(config)
    }

    pub fn config_as_written(&self) -> Result<RackConfig> {
        let path = self.config_path();
        let checked = if is_root() && !self.is_seen_from_a_job() { self.check_trust() } else { Ok(()) };
        let text = match checked.and_then(|()| fs::read_to_string(&path)) {
            Err(error) if error.kind() == ErrorKind::NotFound => bail!(
                "there is no rack in {}; start one with `splitkernel up`, or name its folder with --rack",
                self.dir.display()
            ),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        parse_config(&text).with_context(|| format!("fix {}", path.display()))
    }

    /// Gives the rack the id that its disks on this machine have, or else a new one.
    pub fn give_id(&self, mut on_disks: Vec<RackId>) -> Result<()> {
        if let [one, other, ..] = &on_disks[..] {
            bail!(
                "the disks have the ids of several racks, such as {one} and {other}; put the right `id` in rack.toml"
            );
        }
        self.write_id(&self.config_path().canonicalize()?, on_disks.pop().unwrap_or_else(new_id), None)
    }

    /// Gives a copy of a rack a new id. A link to the original's file is replaced, and not followed.
    pub fn give_id_to_copy(&self, on_disks: Vec<RackId>) -> Result<()> {
        let config = self.config()?;
        // The disks still have the original's id if the copy has not run since it was last given one.
        let original = config.copy_of.filter(|original| on_disks == [original.clone()]).or(config.id);
        self.write_id(&self.config_path(), new_id(), original.or(on_disks.into_iter().next()))
    }

    /// All else in the file stays as the operator wrote it.
    fn write_id(&self, path: &Path, id: RackId, copy_of: Option<RackId>) -> Result<()> {
        let mut settings: DocumentMut = fs::read_to_string(path)?.parse()?;
        settings["id"] = value(id.0);
        settings["copy_of"] = copy_of.map_or(Item::None, |original| value(original.0));
        replace_file(path, &settings.to_string())
    }

    pub fn write_config(&self, config: &RackConfig) -> Result<()> {
        let path = self.config_path();
        replace_file(&path.canonicalize().unwrap_or(path), &toml::to_string(config)?)
    }

    /// What every command that is not itself a node needs to talk to the rack.
    pub fn connect(&self) -> Result<(RackConfig, Endpoint)> {
        let config = self.config()?;
        if self.is_seen_from_a_job() {
            return Ok((config, Endpoint::relayed(&self.dir.join(RELAY_SOCKET), crate::users::caller()?)));
        }
        let endpoint = Endpoint::new(&self.client_credential()?, config.trusted_network)?;
        Ok((config, endpoint))
    }

    /// `SPLITKERNEL_CREDENTIAL`, else the administrator's if the caller can read it, else the caller's own.
    fn client_credential(&self) -> Result<Credential> {
        if let Some(path) = std::env::var_os("SPLITKERNEL_CREDENTIAL") {
            return Ok(Credential::load(path.as_ref())?);
        }
        let uid = rustix::process::getuid().as_raw();
        [Peer::Admin, Peer::User(User { uid, gid: 0, groups: Vec::new() })]
            .iter()
            .find_map(|peer| Credential::load(&Credential::path(&self.dir, peer)).ok())
            .with_context(|| {
                let dir = self.dir.display();
                format!("you have no credential in {dir}; ask its operator to run `splitkernel credentials --user {uid}`")
            })
    }
}

fn new_id() -> RackId {
    RackId(format!("{:032x}", rand::random::<u128>()))
}

/// Keeps the file's owner and mode. It syncs, since disks get the rack's id next, and would be refused if a power cut
/// brought an earlier one back.
fn replace_file(path: &Path, text: &str) -> Result<()> {
    let replace = || {
        let draft = path.with_extension("toml.new");
        let mut file = File::create(&draft)?;
        if let Ok(old) = path.metadata() {
            fchown(&file, Some(old.uid()), Some(old.gid()))?;
            file.set_permissions(old.permissions())?;
        }
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

/// A client for commands that only look, and would rather fail than wait.
pub fn observer(config: &RackConfig, endpoint: &Endpoint) -> ManagerClient {
    ManagerClient::new(endpoint, config).with_timeout(OBSERVER_TIMEOUT).on_wait(|_| {})
}

fn parse_config(text: &str) -> Result<RackConfig> {
    let config: RackConfig = toml::from_str(text).map_err(|error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or("");
        anyhow!("line {}: {}", before.matches('\n').count() + 1, error.message())
    })?;
    ensure!(config.nodes_of(Role::Manager).next().is_some(), "it names no manager; add [nodes.manager-0]");
    ensure!(
        config.nodes_of(Role::Manager).count() <= sk_consensus::FOUNDERS,
        "a rack has at most {} managers, and others would never join; take those out",
        sk_consensus::FOUNDERS
    );
    ensure!(config.silence_ms >= SILENCE_MS_MIN, "silence_ms must be {SILENCE_MS_MIN} or more");
    ensure!(config.grace_seconds >= GRACE_SECONDS_MIN, "grace_seconds must be {GRACE_SECONDS_MIN} or more");
    ensure!(config.repair_rate.0 > 0, "repair_rate must be above 0");
    ensure!(config.log_limit.is_none_or(|limit| limit.0 > 0), "log_limit must be above 0");
    // The others are for commands, and for the new one that is taken before the oldest goes.
    let most = sk_protocol::storage::SNAPSHOTS_MAX / 10 * 9;
    let scheduled = usize::from(config.snapshots.hourly) + usize::from(config.snapshots.daily);
    ensure!(scheduled <= most, "[snapshots] may keep at most {most} hourly and daily ones together");
    if let Some(folder) = config.mounts.values().find(|folder| folder.starts_with("/rack")) {
        bail!("[mounts] names folders within /rack, so leave `/rack/` out of {}", folder.display());
    }
    config.check_partitions().map_err(anyhow::Error::msg)?;
    sk_compute::check_site_folders(&config)?;
    for (name, node) in &config.nodes {
        let port = node.address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
        ensure!(port.is_some_and(|port| port > 0), "the address of {name} must be written as host:port");
        if let Some((other, _)) = config.nodes.range(..name).find(|(_, other)| other.address == node.address)
        {
            bail!("{other} and {name} both have the address {}; give each its own port", node.address);
        }
        let most = sk_protocol::domains::NAME_BYTES_MAX;
        ensure!(
            (1..=most).contains(&node.failure_domain(*name).len()),
            "the domain of {name} must be a name of 1 to {most} bytes"
        );
        if let Some(cpus) = &node.cpus {
            cpus.parse::<crate::cpus::Cpus>().with_context(|| format!("the cpus of {name}"))?;
        }
    }
    Ok(config)
}

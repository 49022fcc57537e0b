//! The rack's certificate authority, and the identities that it vouches for.
//!
//! An identity is written as the DNS names of a certificate, so TLS itself checks that a server is
//! the node that the client meant.

use std::fs::{self, DirBuilder};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use sk_protocol::ids::NodeName;
use sk_protocol::job::{Timestamp, User};

/// Who is at the other end of a link, as its certificate proves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    Node(NodeName),
    /// The holder of the rack folder's own credential, who may act as any user.
    Admin,
    User(User),
}

impl Peer {
    pub fn node(&self) -> Option<NodeName> {
        match self {
            Self::Node(name) => Some(*name),
            _ => None,
        }
    }

    pub(crate) fn dns_names(&self) -> Vec<String> {
        match self {
            Self::Node(name) => vec![format!("{name}.node")],
            Self::Admin => vec!["rack.admin".into()],
            Self::User(user) => [format!("{}.uid", user.uid), format!("{}.gid", user.gid)]
                .into_iter()
                .chain(user.groups.iter().map(|group| format!("{group}.group")))
                .collect(),
        }
    }

    /// Reads the identity out of a certificate. The caller must have verified it.
    pub(crate) fn of_certificate(certificate: &CertificateDer) -> Option<Self> {
        let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
        let names: Vec<_> = certificate.valid_dns_names().filter_map(|name| name.split_once('.')).collect();
        match names.as_slice() {
            [(name, "node")] => name.parse().ok().map(Self::Node),
            [("rack", "admin")] => Some(Self::Admin),
            [(uid, "uid"), (gid, "gid"), groups @ ..] => Some(Self::User(User {
                uid: uid.parse().ok()?,
                gid: gid.parse().ok()?,
                groups: groups.iter().map(|(group, _)| group.parse().ok()).collect::<Option<_>>()?,
            })),
            _ => None,
        }
    }
}

impl std::fmt::Display for Peer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Node(name) => name.fmt(f),
            Self::Admin => f.write_str("admin"),
            Self::User(user) => write!(f, "user-{}", user.uid),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum CredentialError {
    #[error("cannot use the credential {path}: {cause}; `splitkernel credentials` makes them")]
    File { path: PathBuf, cause: io::Error },
    #[error("the credential is damaged ({0}); `splitkernel credentials` makes a new one")]
    Damaged(String),
}

/// A certificate's serial number is the time of its issue. Earlier releases wrote a longer hash, which counts as time 0.
pub(crate) fn time_of_issue(certificate: &CertificateDer) -> Timestamp {
    let Ok(certificate) = webpki::EndEntityCert::try_from(certificate) else { return Timestamp(0) };
    let digits = Some(certificate.serial()).filter(|serial| serial.len() <= size_of::<u64>());
    Timestamp(digits.unwrap_or_default().iter().fold(0, |number, &digit| number << 8 | u64::from(digit)))
}

pub(crate) fn damaged(cause: impl ToString) -> CredentialError {
    CredentialError::Damaged(cause.to_string())
}

/// One PEM file with all that a process needs: its certificate, the authority's, and its key.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Credential(String);

impl Credential {
    /// Where a rack's folder keeps the credential of `peer`.
    pub fn path(rack_dir: &Path, peer: &Peer) -> PathBuf {
        rack_dir.join(format!("credentials/{peer}.pem"))
    }

    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        read_secret(path).map(Self)
    }

    pub fn save(&self, path: &Path) -> Result<(), CredentialError> {
        write_secret(path, &self.0)
    }

    /// The public key of the authority that signed it, which all of a rack's credentials share.
    pub fn authority_key(&self) -> Result<Vec<u8>, CredentialError> {
        let ([_, authority], _) = self.parts()?;
        let anchor = webpki::anchor_from_trusted_cert(&authority).map_err(damaged)?;
        Ok(anchor.subject_public_key_info.to_vec())
    }

    pub fn time_of_issue(&self) -> Result<Timestamp, CredentialError> {
        self.parts().map(|([own, _], _)| time_of_issue(&own))
    }

    /// The holder's certificate, the authority's, and the holder's key.
    pub(crate) fn parts(
        &self,
    ) -> Result<([CertificateDer<'static>; 2], PrivateKeyDer<'static>), CredentialError> {
        let certificates: Vec<_> =
            CertificateDer::pem_slice_iter(self.0.as_bytes()).collect::<Result<_, _>>().map_err(damaged)?;
        let certificates = certificates.try_into().map_err(|_| damaged("it needs two certificates"))?;
        Ok((certificates, PrivateKeyDer::from_pem_slice(self.0.as_bytes()).map_err(damaged)?))
    }
}

/// Signs the credentials of one rack. No node needs it.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate_pem: String,
}

impl Authority {
    pub fn path(rack_dir: &Path) -> PathBuf {
        rack_dir.join("credentials/authority.key")
    }

    pub fn generate() -> Result<Self, CredentialError> {
        Self::with_key(KeyPair::generate_for(&rcgen::PKCS_ED25519).map_err(damaged)?)
    }

    pub fn load(path: &Path) -> Result<Self, CredentialError> {
        Self::with_key(KeyPair::from_pem(&read_secret(path)?).map_err(damaged)?)
    }

    pub fn save(&self, path: &Path) -> Result<(), CredentialError> {
        write_secret(path, &self.issuer.key().serialize_pem())
    }

    /// A trust anchor is only a name and a key, so the key alone is enough to keep.
    fn with_key(key: KeyPair) -> Result<Self, CredentialError> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "splitkernel rack authority");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let certificate_pem = params.self_signed(&key).map_err(damaged)?.pem();
        Ok(Self { issuer: Issuer::new(params, key), certificate_pem })
    }

    pub fn issue(&self, peer: &Peer) -> Result<Credential, CredentialError> {
        let key = KeyPair::generate_for(&rcgen::PKCS_ED25519).map_err(damaged)?;
        let mut params = CertificateParams::new(peer.dns_names()).map_err(damaged)?;
        params.distinguished_name.push(DnType::CommonName, peer.to_string());
        params.serial_number = Some(Timestamp::now().0.into());
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if peer.node().is_some() {
            params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let certificate = params.signed_by(&key, &self.issuer).map_err(damaged)?;
        Ok(Credential(certificate.pem() + &self.certificate_pem + &key.serialize_pem()))
    }
}

fn read_secret(path: &Path) -> Result<String, CredentialError> {
    fs::read_to_string(path).map_err(|cause| CredentialError::File { path: path.into(), cause })
}

/// The file appears whole, and is never readable by anyone but its owner.
fn write_secret(path: &Path, text: &str) -> Result<(), CredentialError> {
    let write = || {
        let folder = path.parent().unwrap_or(Path::new("."));
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(text.as_bytes())?;
        file.persist(path)?;
        Ok(())
    };
    write().map_err(|cause| CredentialError::File { path: path.into(), cause })
}

//! Why a peer could not be reached, in the terms that failure detection needs.

use std::io;

use sk_protocol::codec::DecodeError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum CallError {
    /// The machine is there and the node is not. The request was never sent.
    #[error("nothing listens at its address")]
    Refused,
    /// The request may or may not have been carried out.
    #[error("it closed the connection")]
    Reset,
    /// Frozen, cut off or only slow. The request may still be carried out.
    #[error("it did not answer in time")]
    TimedOut,
    /// There is no route or no such host, or this machine is out of sockets.
    #[error("it cannot be reached: {0}")]
    Unreachable(String),
    /// One side would not talk to the other: credentials or service.
    #[error("{0}")]
    Rejected(String),
    /// The two builds share no version, or the peer could not decode the request. Nothing was carried out.
    #[error("{0}")]
    Incompatible(String),
    #[error("a message was malformed: {0}")]
    Malformed(String),
    /// Asking again will not help. If it was the answer, the request has been carried out.
    #[error("the request or its answer is too large for one message")]
    TooLarge,
}

pub(crate) const REVOKED: &str =
    "refuses your credential, which has been revoked; ask the operator for a new one";

impl CallError {
    /// Unlike other rejections, this one is for good.
    pub fn is_revocation(&self) -> bool {
        matches!(self, Self::Rejected(reason) if reason.ends_with(REVOKED))
    }

    /// Whether the peer's own kernel said that the process is gone, as opposed to silence.
    pub fn is_refused_or_reset(&self) -> bool {
        matches!(self, Self::Refused | Self::Reset)
    }
}

impl From<io::Error> for CallError {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::*;
        match error.kind() {
            ConnectionRefused => Self::Refused,
            ConnectionReset | ConnectionAborted | BrokenPipe | UnexpectedEof | NotConnected => Self::Reset,
            TimedOut | WouldBlock => Self::TimedOut,
            InvalidData => Self::Malformed(error.to_string()),
            FileTooLarge => Self::TooLarge,
            _ => Self::Unreachable(error.to_string()),
        }
    }
}

impl From<DecodeError> for CallError {
    fn from(error: DecodeError) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<CallError> for io::Error {
    fn from(error: CallError) -> Self {
        let kind = match error {
            CallError::Refused => io::ErrorKind::ConnectionRefused,
            CallError::Reset => io::ErrorKind::ConnectionReset,
            CallError::TimedOut => io::ErrorKind::TimedOut,
            CallError::Unreachable(_) => io::ErrorKind::HostUnreachable,
            CallError::Rejected(_) | CallError::Incompatible(_) => io::ErrorKind::PermissionDenied,
            CallError::Malformed(_) => io::ErrorKind::InvalidData,
            CallError::TooLarge => io::ErrorKind::FileTooLarge,
        };
        Self::new(kind, error)
    }
}

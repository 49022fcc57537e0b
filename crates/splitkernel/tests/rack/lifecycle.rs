//! Starting and stopping a rack on one host.

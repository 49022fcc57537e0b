//! Bounds the reasons that nodes give in plain words.

const REASON_BYTES_MAX: usize = 1024;

/// A reason may quote a user's path of any length. Its cause comes last, so the middle goes.
pub fn shortened(reason: String) -> String {
    if reason.len() <= REASON_BYTES_MAX {
        return reason;
    }
    let kept = (REASON_BYTES_MAX - "...".len()) / 2;
    let (head, tail) = (reason.floor_char_boundary(kept), reason.ceil_char_boundary(reason.len() - kept));
    format!("{}...{}", &reason[..head], &reason[tail..])
}

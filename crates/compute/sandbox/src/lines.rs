//! Keeps lines whole on their way from a job's pipe to a file that others may be appending to.

/// A pipe cuts a write only when it is full. It then has 16 buffers, and any two in a row hold over a page.
const FULL_PIPE_BYTES_MIN: usize = 32 << 10;
const LINE_BYTES_MAX: usize = 64 << 10;

/// How much of `output` can be written now, if its last `new_bytes` have just come out of the pipe. The rest starts a line.
pub fn ready_bytes(output: &[u8], new_bytes: usize) -> usize {
    let unfinished = output.iter().rev().take_while(|&&byte| byte != b'\n').count();
    // Binary records may have newlines anywhere.
    let waits = new_bytes >= FULL_PIPE_BYTES_MIN && unfinished <= LINE_BYTES_MAX && !output.contains(&0);
    output.len() - if waits { unfinished } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_text_from_a_pipe_that_may_have_been_full_waits_for_its_lines_end() {
        let left = |output: Vec<u8>| output.len() - ready_bytes(&output, output.len());
        assert_eq!(left(b"a\nbc".repeat(FULL_PIPE_BYTES_MIN)), 2);
        assert_eq!(left(b"a\nbc".into()), 0);
        assert_eq!(left(b"\0\nbc".repeat(FULL_PIPE_BYTES_MIN)), 0);
        assert_eq!(left(vec![b'a'; LINE_BYTES_MAX + 1]), 0);
    }
}

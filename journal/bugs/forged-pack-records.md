# A user's bytes could pass for a pack's records

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job saved a file that looked like records of a pack. After one bit of that file's own header flipped and the node restarted, root's files read as the job's bytes.

**Cause.** Behind a damaged header the scan looks for the next one among users' data, and anybody could compute a header's checksum.

**Fix.** The checksum covers the header's offset, and is keyed by 64 random bits in the pack's file name. The pack's number and the offset alone could be guessed. Users never see a header or a key.

**Test.** `a_users_bytes_never_pass_for_a_record_behind_a_damaged_header`.

**Cost.** A new format of packs, and eight more bytes of a node's memory for each chunk.

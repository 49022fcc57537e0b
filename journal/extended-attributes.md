# Extended attributes, ACLs and `O_TMPFILE`

All three gave `EOPNOTSUPP`, in `/tmp` too, so `cp --preserve=xattr` and `tar --acls` failed. The test makes the same calls on a local disk, `/rack`, `/tmp` and a login machine, and compares the outcomes.
The alternatives below were only reasoned about.

| Question | Chosen | Not chosen |
|---|---|---|
| Where they are kept | In the inode, in the names group, up to 68 KiB. They count as names' room | In chunks, where a check of permission could not read them |
| How `ls -l` and the kernel learn that a file has no ACL | A flag in its attributes | Asking the names group, a round trip for each file |
| How `chmod` changes an ACL | It does not. The owner's, mask's and others' entries are taken from the mode whenever the list is read | Rewriting the list, which would change what an existing command does |
| Who applies the umask | The file client, which also sends the bits that it took away, for a default ACL to put back | The kernel, which does not know of default ACLs on FUSE |
| `O_TMPFILE` | A change that makes an orphan, and one that names it | A hidden name that is removed at once. Others could see it, and a crash would leave it |

`/tmp` used to answer `ENOSYS`, after which the kernel no longer asked about capabilities before each `write`. With extended attributes it would ask again, so that mount now clears set-id bits itself (`FUSE_HANDLE_KILLPRIV_V2`).

The cost: for a user who does not own an inode, the kernel asks for its ACL each time that it has asked for its attributes. The file client answers that by itself.

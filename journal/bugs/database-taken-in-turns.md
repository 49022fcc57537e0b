# A database that two nodes used in turns lost rows

**Found by.** The checker of the promises, with real programs and no fault.

**How it showed.** With no fault, SQLite in WAL mode lost committed rows and corrupted its file. A reader that could not write got old rows. Two login machines were not kept apart at all.

**Cause.** Only one node may map the index, but SQLite opens the database and its log first, and afterwards locks only the index. A node that had waited for its turn kept its old pages and sizes of the other two.
We never hear of a mapping that cannot be written, nor of any on a login machine.

**Fix** (`databases.rs`). A node that gets an index revalidates every file that the same job has open. An unlock of the index first commits those files, so that it never tells of what died with its node.
A reader's lock is refused while another node has the index, and otherwise revalidates them too. A login machine looks at the process's mappings when it next locks the index.
LMDB may never lock it again, but its first user maps it under an exclusive lock on byte 0 and then shares that, which now claims the index.
Its readers look at their data before that, so a descriptor's first lock on byte 0 alone revalidates the open files too. Without that, commits were still lost.

**Tests.** All of `files/databases.rs`.

**Cost.** A question for each open file at each turn. With `synchronous = NORMAL`, one more commit for each transaction. The same questions for any shared lock on one of a file's first 4,096 bytes by a descriptor that cannot write.
That first lock on byte 0 also waits for any truncation of those files, and a program that uses byte 0 of a mapped file as a readers' lock on several nodes can get `EBUSY`.

**Later.** [Two login machines that started LMDB together](lmdb-joined-late.md) could still both get it.

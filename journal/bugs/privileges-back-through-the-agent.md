# Dropped privileges came back through the agent

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A paged process of root's job became `nobody` for good, changed its agent's code, and read a file that only root may read. Every time.

**Cause.** The agent shares the program's memory, and keeps the credentials that the program had when it was made. The same went for capabilities,
Landlock rules and seccomp filters that the program added later.

**Fix.** Once it is set up, each agent gets a seccomp filter of its own. That allows calls on its address space, its socket and its userfaultfd, and setting
the limit on core files. So it does not matter whose credentials it has.

**Test.** `dropped_privileges_do_not_come_back_through_the_agent`.

**Cost.** One more call by each new agent. A program whose inherited filter forbids `PR_SET_SECCOMP` cannot be paged, and its job is killed with that reason.

**Rejected.** Trapping every change of credentials and repeating it in the agent: there are a dozen such calls, and Landlock's cannot be repeated.

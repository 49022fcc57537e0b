# A paged process lost 66 MiB of its `ulimit -v` or `-d`

**Found by.** A review of what the manual admitted, by a model.

**How it showed.** Under `ulimit -v 102400`, `malloc` failed after 23 MiB. On Linux the same program gets over 80.

**Cause.** The agent's area is in the process's address space, so the kernel counts it. All but 76 KiB of it is for staging huge pages.

**Fix.** Staging is mapped separately, and only if both limits are above about 8 GiB. A process that lowers one later loses its staging then. Raising the limits by 66 MiB instead would take a privilege, and would show in `getrlimit` and in children.

**Test.** `an_agent_takes_little_of_a_limit_on_addresses_or_data`.

**Cost.** Under such a limit a process gets no huge pages from the pager. A `setrlimit` for either limit now stops in the supervisor.

**Still open.** A process whose inherited filter forbids `clone`, or whose hard limits leave no room for a task or four descriptors, cannot have an agent, and its job is killed once it holds 256M.
Nothing can remove a filter (seccomp(2)), and only a task inside an address space can drop its pages (`process_madvise` in `mm/madvise.c`). `PTRACE_O_SUSPEND_SECCOMP` lasts only while a task is traced, and would give a program that takes over its agent a way round its own filter.
`a_large_process_is_paged_though_its_filter_forbids_clone` is expected to fail.

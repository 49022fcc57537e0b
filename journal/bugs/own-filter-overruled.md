# A program's own filter was overruled

**How it showed.** A program's seccomp filter returned `SECCOMP_RET_TRACE` for `getppid`. With no tracer, Linux refuses that call with `ENOSYS`. In a job it ran.

**Cause.** The supervisor is a tracer, and took every trap for one of its own filter's.

| Option | Verdict |
|---|---|
| Refuse calls that our own rules would not trap | Misses a call that both filters trap |
| Give our traps a tag, in the 16 bits of data. Among equal actions the kernel reports the newest filter's | Misses a filter that returns the same data, and a filter may compute any |
| A random tag for each job | Wrong once in 65,536 |
| Copy each filter as it is installed | Another thread can change it meanwhile, and we would have to follow `TSYNC`, forks and failures |
| **The tag, and for a trap that has it, the program's filters from `PTRACE_SECCOMP_GET_FILTER`, run by us** | Chosen (`filter/own.rs`). Seccomp allows few instructions, so running them takes 50 lines |

The other actions needed nothing. `LOG` and `ALLOW` rank below our trap, and the rest above it, so for those the supervisor never sees the call.

**Limit.** The kernel shows no filter to a tracer that is itself under one, as in some containers. There only the tag decides.

**Tests.** `a_call_that_a_programs_own_filter_sends_to_a_tracer_is_refused`, `a_programs_own_filter_may_give_a_tracer_any_data` (all 65,536 values),
`the_other_actions_of_a_programs_own_filter_hold_for_supervised_calls`.

**Cost.** None until a program of the job adds a filter. From then on each trap takes three or more `ptrace` calls besides.

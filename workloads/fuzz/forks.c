// Forks, while other threads go on faulting and mapping.
#include "fuzz.h"
#include <sys/wait.h>

enum { GENERATIONS = 3, CHILD_STEPS = 60 };

#define EACH_REGION(region, actor) \
    for (struct region *region = (actor)->regions; region < (actor)->regions + MAX_REGIONS; region++)

void reap(struct actor *actor) {
    int status = 0;
    while (actor->child && waitpid(actor->child, &status, 0) < 0) MUST(actor, errno == EINTR);
    if (status) fail(actor, "a child ended with status %#x", status);
    actor->child = 0;
}

static bool child_writes(struct region *region) {
    return region->pages && region->kind == SHARED && region->inheritance == COPY && region->protection & PROT_WRITE;
}

static _Noreturn void live_as_child(struct actor *actor, bool parent_waits, uint64_t stamp) {
    actor->generation++;
    actor->random = mix(actor->random);
    MUST(actor, pipe(actor->pipe) == 0);
    check_log_snapshot(actor);
    EACH_REGION(region, actor) {
        if (parent_waits && child_writes(region)) {
            check(actor, (struct span){region, region->pages - 1, 1});
            write_pattern(address_of(region, 0), stamp);
        }
        if (region->inheritance == WIPE) reset(actor, whole(region));
        // Shared pages go on changing under the parent's model, which is not shared.
        if (region->inheritance == OMIT || region->kind == SHARED) region->pages = 0;
    }
    for (int n = below(actor, CHILD_STEPS); n > 0; n--) step(actor);
    if (below(actor, 8) == 0) check_everything(actor);
    reap(actor);
    if (below(actor, 4) == 0) MUST(actor, execl("/bin/true", "true", NULL) == 0);
    _exit(0);
}

static void fork_child(struct actor *actor, bool wait) {
    if (actor->generation == GENERATIONS) return;
    reap(actor);
    uint64_t stamp = below(actor, UINT64_MAX);
    MUST(actor, (actor->child = fork()) >= 0);
    if (!actor->child) live_as_child(actor, wait, stamp);
    if (!wait) return;
    reap(actor);
    EACH_REGION(region, actor) if (child_writes(region)) {
        region->model[0] = (struct page){.stamp = stamp, .changed_by = "a child"};
        check(actor, (struct span){region, 0, 1});
    }
}

void fork_and_go_on(struct actor *actor) { fork_child(actor, false); }
void fork_and_wait(struct actor *actor) { fork_child(actor, true); }

// A program whose .bss and .data are large from its first instruction. It is linked statically, by itself.
#include "check.h"

static char zeroed[40 * MIB];
static long initialised[6 * MIB / 8] = {[0] = 1, [3 * MIB / 8] = 2, [6 * MIB / 8 - 1] = 3};

PROMISE(large_bss_and_data_are_paged) {
    fill(zeroed, sizeof zeroed, 1);
    CHECK(!on_rack() || resident_bytes(zeroed, sizeof zeroed) <= 16 * MIB);
    fill(initialised + 1, 2 * MIB, 2);
    evict(initialised + PAGE, MIB);
    CHECK(holds(zeroed, sizeof zeroed, 1) && holds(initialised + 1, 2 * MIB, 2));
    CHECK(initialised[0] == 1 && initialised[3 * MIB / 8] == 2 && initialised[6 * MIB / 8 - 1] == 3);
}

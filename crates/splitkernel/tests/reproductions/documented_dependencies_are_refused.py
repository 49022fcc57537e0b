#!/usr/bin/env python3
"""docs/slurm.md, among what is the same as under Slurm: "`after`, `afterany`, `afterok`, `afternotok`, `aftercorr` and `singleton`, joined by `,` or `?`".
`aftercorr` on two arrays (`aftercorr:A:B` or `aftercorr:A,aftercorr:B`), `aftercorr` or `singleton` joined by `?`, and `after:A+1` are all refused,
so such a pipeline's stage is never queued. "Not the same" names none of them.
Cause: splitkernel/src/job/dependency.rs, `from_str`; the protocol's `Dependency` has room for one `corresponding` array.
Right: they are accepted and honoured."""
import os

from rack import Rack, verdict

CONTROL = bool(os.environ.get("CONTROL"))
with Rack(compute=1) as rack:
    def sbatch(*words, **more):
        return rack.sk("sbatch", "--parsable", "--mem=64M", *words, cwd=rack.files, **more).strip()
    a, b = [sbatch("--hold", "-a", "1-2", "--wrap", "true") for _ in range(2)]
    forms = [f"aftercorr:{a},afterok:{b},singleton"] if CONTROL else [f"aftercorr:{a}:{b}", f"aftercorr:{a},aftercorr:{b}", f"aftercorr:{a}?afterok:{b}", f"afterok:{a}?singleton", f"after:{a}+1"]
    refused = [form for form in forms if rack.attempt("sbatch", "--mem=64M", "-a", "1-2", "-d", form, "--wrap", "true", cwd=rack.files)[0] != 0]
    verdict(not refused, f"{len(refused)} of {len(forms)} were refused: {refused}")

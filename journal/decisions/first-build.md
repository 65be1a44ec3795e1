# A newcomer's first build

The README's first command took 8 minutes on 32 cores with `--release`, and 3 min 41 s on a busy machine with `quick`. The goal is 3 minutes, of which the demo itself runs for about 23 s.

Each row is one build into an empty folder, with the sources already downloaded. The machine was overloaded, so the table has CPU seconds, from `time` around cargo and around each rustc.

| Profile | All | rustc | Of that, the binary's crate | The demo's own run |
|---|---|---|---|---|
| `quick` | 2,026 | 1,708 | 669 | 7 |
| `dev` | 2,274 | 2,024 | 129 | not timed |
| `demo` | 805 | 585 | 15 | 33 |

- **`quick` pays twice.** Thin link-time optimisation goes over every dependency again, and only once all else is built. Benchmarks use this profile, so it keeps that.
- **`dev` was a wrong guess.** It looked free, as the tests build it anyway. But its `opt-level = 3` for dependencies also reaches macros and build scripts: each `syn` takes 41 s in place of 7.
- **Dropping a dependency gains little.** The dearest under `quick` are `object_store` (33 s), the curve library (32) and the spreadsheet writer (29). Each is needed, and they build side by side.
- **`demo` was chosen.** It optimises only hashes and signatures. Its median wait was 27 ms against 21, in one run each on that machine. About 220 s of its total are build scripts, chiefly the C of AWS-LC, jemalloc and zstd.

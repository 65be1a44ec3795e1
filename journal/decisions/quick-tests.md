# Making the test run quick

**The problem.** A full run of `.ci/run` took 21 minutes on 32 cores. `cargo test` runs its 47 targets one after another, each waiting for its slowest test,
and the other suites and the linters followed in turn. Most process tests only wait for blocks and time-outs.

| Option | Result |
|---|---|
| nextest, with one queue for all targets | 1,522 tests in 311 s, at 24 at a time, while eight builds ran beside it. Their times add up to about 5,200 s, of which the process tests are 2,840 and the simulator 1,880 |
| The longest tests first | In that run the last test began late and ran alone for its last 50 s, so the simulator's sweeps and the driver's tests now have priority |
| Suites and linters side by side | Chosen, with one suite for every four cores, so that 2 cores still run them in turn |
| Splitting the build | Not needed. All test targets build from nothing in 124 s |

Each test is now a process of its own. No test relied on sharing one. There are no documentation tests, which nextest would not run.

**A trap.** Bash starts background jobs with SIGINT ignored, and children inherit that. So each part resets it, or Ctrl-C would leave the suites running.

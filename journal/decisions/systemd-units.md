# The units under a real systemd

The tests run the units' `ExecReload` lines in a shell, and play systemd's part on the notification socket. That says nothing of users, folders or the sandbox.
So the three units were run once in a virtual machine (QEMU, Debian 12, systemd 252), on a head of two members made as `docs/operate/join.md` says. No test repeats this.

| Tried | Result |
|---|---|
| `systemd-sysusers`, `systemd-analyze verify` | Both users are made, and there is no complaint. |
| Start; reload; reload with an empty token file, for each unit | The second reload fails with its cause in the journal, and the service stays up. |
| `history.folder` under `/srv`, and under `/mnt`, mounted after the start | The node writes its marker and the manifest to both. The trial was too short for a part. |
| A mount point that root owns | History fails, and the status says so. It gave the cause three times, as the library's errors quote their sources. |
| SIGSTOP to a node | The watchdog replaces it after a minute. |
| The wallet's instructions, as written | **Failed.** They said to run `wallet init` once the unit is enabled, but systemd makes `StateDirectory` only at a start. They now make that folder first. |

Running `wallet init` from `ExecStartPre` would need no instructions, but would put an empty journal in place of a lost one without a word.

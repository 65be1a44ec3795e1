# Volumes that Kubernetes mounts

**Found by** a model tester, who imitated them with `chmod` and a `lost+found` folder. No cluster was run.
After `fsGroup` had made its files writable by the group, a watchtower refused the token that it had made, and the head stalled. `wallet init` refused a new volume, and failed when run again.

## The token's mode

An operator may also put a token into the data folder, and a careless mode on that must still be refused.

| Option | Verdict |
|---|---|
| Allow the group to write any secret | It drops the rule. |
| Mend whatever is in the data folder | It would take a token that someone in the group had changed. |
| Mend it if the copy beside the fuel key is the same | That key's folder is read-only in such a pod, so there is no copy. It is kept for a folder of 0.9.0, which has no note. |
| Note the hash of a token that has passed the check, and mend the mode while that holds | Chosen. The ledger's admin token had the same bug, and uses it too. |

A token that all can read is refused even so. No mount of Kubernetes's does that, and mending it would hide that the secret may be out.

## Commands that are run again

| Command | Run again |
|---|---|
| `wallet init` | Succeeds on a journal of its head. With `--after` it first compares a record of the earlier run, as a success says that those ids are not paid again. |
| `configure`, `card new` | Succeed if the file is the one that they would write. A card keeps its signature. |
| `keygen` | Still fails. After a theft, `keygen new.key` would otherwise print a key that exists, and may be the stolen one. Scripts have `--show`. |
| `manifest new` | Still fails. Each run makes another head, and showing the file that is there could pass an old head off as the new one. |

A command's journal also looked into `lost+found`, which only root may do.

**Tests.** `wallet::volumes`, `joining`, and those of `own_secrets.rs` and `watch_token.rs`.

# Judging a transfer before it is streamed

## The problem

A member checked only shape and signatures, and left the rest to the round. Signatures need no money, so a client with
none could put 2 GiB of transfers with made-up inputs into every member's log in 17 s. Rival spends and resends did the same.

The obvious fix, to refuse whatever fails against the newest state, gives wrong answers. That state is ahead of the
saved snapshot. A resend of a transfer that has run but is not yet saved would be told `input_missing`, and one judged
against a round that is later replaced could be told `expired` for good.

## Options

| Option | Why not, or why |
|---|---|
| Charge the token, and stream everything | It bounds the rate, but every peer still pays for each failure, and a member's peers cannot see its budgets. It is kept as well, for the checks that come before this one. |
| Judge against the saved snapshot | It needs a second state or an undo log, and it fails every chained transfer. |
| Judge against the newest state, and answer at once | Wrong, as above. The mutant `judge-by-unsaved-work` is this, and random seeds catch it. |
| **Judge against the newest state and the lane; on a failure wait until those are saved, and judge again** | Chosen. A valid transfer waits for nothing, and an invalid one for about one save, as it did before. |

These were reasoned. Only the last was built, apart from the mutant.

## What we got wrong

- **"Judge again once it is saved" does not end under load.** By then there is new unsaved work, so the second judgement is
  no better than the first. The answer is given when two judgements *agree*, because the first then held at a saved snapshot.
- **An idle head could no longer prove an expiry.** Its ledger height rises only in rounds, and the resends of a doomed
  transfer used to cause them. We first let one such transfer through for each final block, as a probe.
- **A probe's outputs counted as the lane's.** A resent parent that had been saved long ago made its spent output look unspent, and
  its saved child was answered `rejected: expired`. Leaving probes out of the lane's outputs would have mended that case alone: an
  unjudged copy, or one that another lane has just run, does the same. So no reason but `input_missing` is given unless the *state*
  has one of the inputs. The probe is gone too, as an empty round proves the height just as well.
- **Expiry went by the head's height alone,** which one member can freeze. A transfer was saved 95 blocks late. A member now streams
  nothing that expired over 10 final blocks ago.
- **The time-out looked only at the front of the queue.** A transfer that waits for a second time goes to the back with its old
  age. Seed 1478 found one that went unanswered for over 3 s.
- **Two scripted tests built a large round out of rival spends**, and so stopped working. They use a valid chain now.

## What it leaves

- A transfer that waits on a stalled head is refused after 2.5 s. It could be called `pending` instead, but then it would
  have to be on disk, and a flood would have a way into the log again.
- A member that is catching up streams unjudged, up to its limit on waiting transfers, and once for each recovery.
- Rivals that are sent to different members at the same moment all enter lanes. That costs at most 16 copies of a real spend.
- A look-up of a transfer that never entered a lane says `unknown`. Sending the bytes again gives the verdict.

# What a move may believe

Release 0.10.0 has [deleted the move](deleting-the-move.md). Its code and tests are in `5eaf2407`.

## The problem

Every tester of `wallet move` found new losses. Seven were open at once, and they had one shape: a journal lacked a fact, and that was taken to mean that there was none.
It had no note of a reader, of a former address, of an earlier head, of a failed check, or of a debt.

## The rules

1. **What every journal needs is in the book.** That is who reads the feeds, and which addresses were former before this head.
2. **A journal does only what its move has made safe.** No wallet starts before the mark, and no feed of a replaced key opens before its check. They are in `arrival.rs`.
3. **A mark stands until proof or the operator's word lifts it.** It binds the whole wallet, whichever owner signed it.
4. **A debt is passed on until it is paid, or its owner drops it.**
5. **No disk vouches for itself.** The seal is in shared memory.
6. **A reader is behind until a journal shows that it is not.** The next head's feed tells it so.
7. **A key is good only if nothing says that it was given up:** not the old head, the new head, the main ledger or the wallet's file.
8. **Evidence is of one head.** A journal speaks for its own head and those that it followed. Any other archive is checked as if it were given alone.
9. **A later run may know more.** It writes that into the journal, and a running wallet reads it.
10. **No account is funded before the head shows it bound to a book that has the old ids.** A warning protects nobody who acts on it too late.

## Readers

| Option | Verdict |
|---|---|
| Always ask for `--credited` | It is sound on paper, but operators would give it by habit, and it turns off the checks that work. |
| The next head serves an old cursor | It needs the old head's history, which a journal lacks. It also misses a reader that follows the runbook, and drops its cursor. |
| The book notes each journal, or each start | It misses a rollback within one run. |
| **The book notes each reader** | Chosen. It covers second wallets and rollbacks alike, and a copy that nobody reads from holds up no move. |
| **The next head reports a gap to each reader that is not known to have finished** | Added later, as the book misses a reader that comes after the settlement. See [the bug](../bugs/a-move-did-not-know-a-reader.md). |
| The same, with no page until the link is saved | A reader that gets no page is no better known, so this would only cost feeds in a stall. |

## The form of a fact

| Option | Verdict |
|---|---|
| A new kind of note | 0.8.0 takes it for an adoption that it cannot read, which puts every older id in doubt at a partner or command that is not upgraded yet. |
| For a former address, an adoption of its memos in the earlier head | Our first plan. A journal with no archive cannot read those, so each such link is a gap. |
| **A `Nonce` with a tag of 3 bytes and a hash of 5** | Chosen. 0.8.0 ignores it. One of its nonces in 17 million reads as a reader, which costs a `--credited`. |

A thief with the book's key can write facts. A false reader can only get a move refused. A false former address would have its balance credited twice, so that kind counts only among a book's first links.

## What was not done

The move's decisions still run in no simulator, as most are single comparisons between reads of the ledger, a member and a journal. Process tests cover each rule.
The cost in speed was not measured. No payment waits for any of it.

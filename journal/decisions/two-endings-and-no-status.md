# Two endings, and no status

Two bugs broke W2, which says that a final status stays in every wallet that has its history. In both, a new journal said `stopped` for an id whose caller had been told `saved` or `cancelled`.

| Case | How we knew |
|---|---|
| A thief ends an id in a book of its own, closes that into the firm's, and adopts it with a stolen key. 0.9.0 kept the firm's ending. | A test that was expected to fail |
| Two of the firm's books have ended one id, and are joined. | It had been written into the limits of the promises. A model that reviewed those called it a bug. |

## The mistake

We had [argued](endings-behind-a-gap.md#why-no-status-is-right-there) that two pasts look the same, and that `stopped` is true in both. It is true, but it is a final status, and a caller that stores it loses the one that it had.
The argument shows that the wallet cannot know. It does not show that the wallet must say something.

## The rule

**An ending counts if an address of the firm's may have it. If two such endings differ, and no link orders them, the wallet gives no status.**

| Option | Verdict |
|---|---|
| `stopped`, as before | It changes a final status. |
| An error for every older ending that is adopted late | Never wrong, and the simplest. But any thief could then take an id's status from new journals, where 0.9.0 gave the right one. |
| The book's owner signs each join | Sound for new joins only. Earlier releases' joins have no such signature, and a thief can pass for one of those. It also brings a second cold key to each join. |
| The joining wallet marks a true join | A thief can write the mark, so nothing is gained, and earlier joins lack it. |
| **Go by the owner of the older book, and give an error for what is left** | Kept. |

A thief can write links at any address that has its key, also under the firm's owner. It cannot close that book, which takes the owner's `Rekey`. So a closed book of an owner that the wallet lists is the firm's word, and one of any other owner is nobody's.
We had rejected this once, as a firm that has changed its owner key would have a paid id read `cancelled` at a command. Two conditions end that, and each has a mutant:

- A command, or a service that does not list its book, knows too few owners. It counts every such ending, and so gives the error.
- So does a service whose file lacks a former address that the book still names. A thief can write that note too, which costs an error until its adoption is disowned, and never a wrong status.

What is left is an account of another owner that joined, and was then taken out of the file. A new journal tells the ending of the surviving book, with the other's payment in `other_payments`.
That is what a wallet with those accounts told before the join, so it is the status that has to stay there. 0.9.0 did the same.

The error is 410 `pruned`. 409 `conflict` tells a caller to take a new id, which would pay twice. A new code would not make the libraries ask the partner, which may know.

`stopped` had also hidden two needless doubts: a `stopped` link did not displace a stranger's payment, nor one from before its book's first adoptions. Both exceptions are deleted. Seeds 600002438, 600003082 and 390006057 showed the first.
Seed 600021082 showed that a missing date must be asked for first, as the date may decide.
In seeds 390011593 and 390025273 an older wallet's payment overtook a `stopped` link, at an address whose history was gone. That gets the error too, and the excuse that `stopped` had there.

The simulator is stricter now. It allows `stopped` only for a link that says so, or for history that the journal was really denied. Its three excuses for rivals allow only the error, and the one for a thief's own book holds only at a command or a wallet that lacks its book.

## A view of the past

It was suspected that a new journal believes a thief's payment, if it has nothing of the last head and its member lies. A story showed that, but only at a wallet that does not pay.
A thief begins the book in the new head, and pays an old id. The firm then adopts the last head. The member shows a standby the book from before that adoption, with true proofs, and the standby says `saved`.
A wallet that pays is safe, as it tells nothing until a link of its own is saved.

| Option | Verdict |
|---|---|
| The standby links too | A wallet with a replaced key cannot, and a standby would take the tip from its partner. |
| `wallet init` notes how far the book goes | It asks the same liar. |
| **Tell a link only once the book is read under a header from after the start** | Kept. It applies only to a journal that may lack endings, and the partner's word still confirms. |

Seed 601049774 then showed the same, 200,000 seeds later. The simulator had sealed a later journal as whole, which `wallet init` does only for the first. But with that mended, a wallet whose clock is behind the head's would still be fooled, so the header must be 5 s later.

In an idle head, such a wallet answers `not_ready` for ids that it has not told before, until the next snapshot. Commands need no rule: the promises assume that those which share ids across heads share a journal.

## Sweeps

316,000 seeds ran while the rules changed, and found what is named above. 70,000 have run on the last rules, and are clean. The goal of 500,000 is not reached.

**Tests.** In `joins.rs`: `an_ending_stays_when_a_thief_joins_as_an_owner_would`, `a_new_journal_tells_no_status_for_an_id_that_two_joined_books_have_ended` and `another_owners_payment_counts_at_a_command_and_if_the_book_calls_its_address_a_former_one`.
In `early_links.rs`: `a_standby_that_is_shown_the_book_from_before_its_adoptions_does_not_tell_a_thiefs_payment`. Each fails without its rule. `thieves.rs` has the first two on real processes.

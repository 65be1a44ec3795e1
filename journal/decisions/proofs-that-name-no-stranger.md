# Proofs of records that name no stranger

**Problem.** A record's place was the hash of the head and the account. A proof of absence that ended at another leaf showed that leaf's whole path, so a token that is limited to its own accounts could test a guess at the stranger.
Reading for other routes found two more. A sibling that is a leaf was an unsalted hash of a path and a guessable record, also in proofs of presence.
And a customer could grind an account whose path shares 40 bits with a guess, make a record, and see from the depth of its own proof whether the guess has one.

| Option | Verdict |
|---|---|
| Salt all paths with one secret | The verifier needs that salt for its own path, and can then compute any. |
| Salt only the leaves | It cannot show that a leaf is another's, and grinding still works. |
| Paths from a verifiable random function, as in key transparency | It hides most. But all members would share its key, three languages would need a library for it, and each new record would cost curve arithmetic. |
| Give limited tokens no proof of absence | A new wallet would take an empty book on a member's word. |
| Go on forking 64 levels below each leaf | One kind of node, but a changed record costs 64 more hashes, and one proof in a thousand shows ten bits. |
| A salt for each fork, and 64 marks in each leaf | Chosen. |

A guess can be followed only while it stays on the reader's own path, and nobody can grind against salts that they have not seen. At a stranger's leaf, one mark is opened.

**What a proof still shows.** Its depth gives the number of records roughly, and a sibling that changes shows that some record did. A guess that takes the reader's whole path, and the reader's side of the mark, has no record either.
That is one guess in about as many as there are records. No guess is ever confirmed.

**Where the salts come from.** My first plan was one secret for the head, from the seals' salts. History has no seals, and a settled head's state must be rebuilt from history.
The inputs digest is in history, but also in each header that reaches the main ledger. So a record's secret covers that digest and the signatures of the transfer that made it, which receipts leave out.

**Cost.** A new record takes about 260 hashes for its marks, once. Images keep their root, so a load does not repeat them. A changed record costs what it did.
The tree now depends on the order in which records were made, which images already kept.

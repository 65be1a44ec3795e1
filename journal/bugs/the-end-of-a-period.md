# A statement by time came out short

**Found by** a model tester, in two ways: with the member silently cut off for 6 s across the period's end, and with the bookkeeper's clock 5 minutes fast.

**How it showed.** Exit 0, and a payment stamped before the end was in neither that statement nor the next.

**Cause.** The command took its own clock, and a passed read barrier, as proof that no earlier round could follow. The barrier knows nothing of the others' seals.

**Fix.** A period ends on a later saved snapshot, on the settlement, or on every member's word: "it is now this time, and I have sealed up to this round".
`GET /v1/horizon` gives the least of those times, if all of the rounds are saved, and has the peers asked again. A word stays true, so it needs no nonce.

| Option | Verdict |
|---|---|
| Run an empty round | With a peer away, a bookkeeper would start the countdown to a close. |
| Put the word into every pong | It costs every read, and an idle head pings only every 4 s. |
| The median of the words | One liar could then move it up. With the least, a liar or a slow clock only delays the statement. |

**Cost.** Two new peer messages. An idle head gives no statement up to a time after its last snapshot while any member is away.

**Test.** `periods::a_period_needs_every_members_word_and_asking_for_it_starts_no_countdown`, in `tests/processes`.

# The journal

The journal says why Headwater is built as it is. Each entry tells of one decision or one family of bugs: the problem, every option that was tried with its numbers, and the guesses that were wrong.
An entry describes the product as it was then, and later ones may overturn it. For today's product, read the [manual](../docs/README.md).

## Decisions

These are in reading order.

### The shape of a head

Start here. These say why a head has no leader, and what a saved transfer must cost.

- [Why nitrolite's design does not scale](decisions/why-not-a-broker.md)
- [Where the time goes](where-the-time-goes.md)
- [The baseline](baseline.md)
- [Figures of earlier releases and builds](earlier-figures.md)
- [What a save must cost](decisions/roofline.md)
- [Lanes, not a leader](decisions/lanes-not-a-leader.md)
- [The hold step](decisions/holds.md)
- [Never signing twice](decisions/marks.md)
- [Votes to all, or through a collector](decisions/vote-collector.md)
- [Judging a transfer before it is streamed](decisions/judging-before-streaming.md)
- [Sharing the room for entries and withdrawals](decisions/sharing-room.md)
- [Refusing under overload](decisions/overload.md)
- [Hashing a header in parts](decisions/header-hashing.md)
- [Time in headers](decisions/header-time.md)
- [Format 3: the head keeps each account's key and book](decisions/format-3.md)
- [Proofs of records that name no stranger](decisions/proofs-that-name-no-stranger.md)
- [A member made of parts](decisions/member-parts.md)
- [Catching up from an empty disk](decisions/catch-up.md)
- [Choosing whom to fetch from](decisions/choosing-sources.md)
- [Naming whoever stops the head](decisions/naming-stalls.md)

### The main ledger, and leaving

How one member gets every coin back, also when all heads close at once.

- [A contest window that stops under congestion](decisions/congestion-aware-window.md)
- [A window that trusts only what was paid](decisions/paid-window.md)
- [One rule for contests](decisions/contests.md)
- [A hurried window outruns the lease](decisions/a-hurried-window.md)
- [How close rollbacks may be, and why one block in 13 stops a window](decisions/how-close-rollbacks-may-be.md)
- [Following the ledger](decisions/ledger-follower.md)
- [Deriving ledger work from each tip](decisions/derived-ledger-work.md)
- [Rival Syncs](decisions/rival-syncs.md)
- [Probing whether a dispute would get out](decisions/probing-offers.md)
- [One place decides a close](decisions/deciding-a-close.md)
- [A process closes by itself only after hearing every peer](decisions/closing-only-after-hearing-every-peer.md)
- [Paying by entry, by owner or by member](decisions/paying-by-owner.md)
- [Pages with no node](decisions/pages-with-no-node.md)
- [What broke with 3,000 real processes](decisions/mass-exit.md)
- [The ledger starts from a snapshot](decisions/the-ledgers-start.md)
- [Threads on demand](decisions/threads-on-demand.md)
- [Paying on the main ledger](decisions/paying-on-the-main-ledger.md)
- [Revoking a key on the main ledger](decisions/revoking-a-key-on-the-ledger.md)

### The wait for a save

Each builds on the one before, and the later ones describe today's step.

- [The node's shell: threads, links and the allocator](decisions/node-shell.md)
- [When to seal, and when to send votes](decisions/round-pacing.md)
- [Checking on arrival, or by round](decisions/checking-on-arrival.md)
- [Taking the transfers' work off the thread that votes](decisions/stages.md)
- [Making a round cheaper](decisions/cheaper-rounds.md)
- [Sixteen members on one machine](decisions/one-machine-latency.md)
- [What leaves a member before its write is synced](decisions/what-leaves-before-a-sync.md)
- [Logging a round while its signatures are checked](decisions/presumed-signatures.md)
- [Beats: one message, one signature and one sync for each step](decisions/beats.md)
- [A shell for beats: the log without a thread, and one queue of checks](decisions/a-shell-for-beats.md)
- [What a step waits for](decisions/what-a-step-waits-for.md)
- [A cheaper step](decisions/a-cheaper-step.md)

### The peak

What limits a head's rate, and the memory and disk that it takes.

- [Checking signatures](decisions/signatures.md)
- [The entry store, and checkpoints that never pause a round](decisions/entry-store.md)
- [Checkpoints that list entries, and never stop a head](decisions/checkpoints.md)
- [Writing the checkpoint of a large state](decisions/large-checkpoints.md)
- [Letting rounds go before a checkpoint](decisions/checkpoints-give-way.md)
- [Past 250,000 transfers a second](decisions/high-rates.md)
- [Following the bottleneck at the peak](decisions/following-the-peak.md)
- [Lanes sent direct, or passed on by peers](decisions/relaying-lanes.md)
- [Which kind of traffic, or caller, to speed up](decisions/shapes-of-traffic.md)
- [Bytes to disk](decisions/bytes-to-disk.md)
- [A smooth background](decisions/a-smooth-background.md)
- [A leaner log](decisions/a-leaner-log.md)
- [A disk that falls behind](decisions/a-disk-that-falls-behind.md)
- [Twice the peak](decisions/twice-the-peak.md)
- [A member that is slower than the rest](decisions/a-slow-member.md)
- [A cheaper transfer at the peak](decisions/a-cheaper-peak.md)
- [Rounds of even length](decisions/rounds-of-even-length.md)
- [Sixteen machines, with 0.10.0](decisions/sixteen-machines.md)
- [A view of a transfer](decisions/a-view-of-a-transfer.md)
- [Large batches, and forgeries](decisions/batches-and-forgeries.md)
- [The intake's tables](decisions/the-intakes-tables.md)
- [A leaner executor, and a quicker replay](decisions/a-leaner-executor.md)
- [A quick start](decisions/a-quick-start.md)
- [A restart at the peak](decisions/a-restart-at-the-peak.md)
- [A quick return from an empty disk](decisions/a-quick-return.md)
- [The long run's tail](decisions/the-long-runs-tail.md)
- [Listing a checkpoint with no lock](decisions/checkpoints-with-no-lock.md)

### Groups

A member that is three machines.

- [Which Raft library a group runs on](decisions/raft-library.md)
- [Rules that Raft does not have](decisions/group-rules.md)
- [How a group's followers get their data](decisions/group-log.md)
- [How long a group waits for a silent leader](decisions/group-time-outs.md)
- [Deadlines at a group's node](decisions/group-deadlines.md)
- [What makes a group slow](decisions/group-speed.md)
- [One commit, or one trip to the watchtower, for each step](decisions/a-groups-step.md)
- [A leader uploads each round once](decisions/relaying-entries.md)
- [A slow leader, and a slow member](decisions/a-slow-leader.md)
- [A failed hand-over spent its heir's turn](bugs/a-failed-hand-over-spent-a-turn.md)
- [Slow followers kept deposing each leader](bugs/slow-followers-kept-deposing-the-leader.md)
- [A wallet was slow to leave a cut-off node if its group had one DNS name](bugs/a-group-with-one-name.md)
- [Followers were not ready during any amendment](bugs/followers-were-not-ready-in-an-amendment.md)
- [A group's history was split over folders of which none could pay](bugs/a-groups-store-was-split.md)
- [An old head key stayed in its group](bugs/an-old-head-key-stayed-in-its-group.md)
- [Followers of a group that had left said that it had no leader](bugs/a-group-that-had-left-asked-for-a-leader.md)
- [A group refused a close with "nothing was done", and then closed](bugs/a-refused-close-closed-the-head.md)
- [A restored node took the old head key from mates, and so did any node a dropped next key](bugs/a-restored-node-took-the-old-key.md)
- [Followers named a false obstacle to an approval](bugs/followers-named-a-false-obstacle.md)
- [A group never closed if only a node with a hung disk reached the ledger](bugs/no-close-through-a-hung-mate.md)

### Storage and history

What a node keeps, and how that stays cheap as a head ages.

- [The log and the id index: our own segments](decisions/log-and-index.md)
- [Storage format 3](decisions/storage-format-3.md)
- [What the log and history cost a transfer](decisions/history-cost.md)
- [History's index: our own sorted runs, not fjall](decisions/history-index.md)
- [History for good: parts that never change](decisions/history-parts.md)
- [History keeps what the ledger can settle on](decisions/history-keeps-what-can-settle.md)
- [Volumes: history's index and catalog in the object store](decisions/volumes.md)
- [Readers of feeds, statements, and a balance with no peer](decisions/feed-readers.md)
- [What a statement counts, and how it books it](decisions/whose-money-a-statement-counts.md)
- [Statements of any age](decisions/statements.md)
- [A wiped member on a thin link](decisions/a-wiped-member-on-a-thin-link.md)

### Clients and the API

What a caller is told, and what it may ask.

- [How a client avoids paying twice, or not at all](decisions/paying-once.md)
- [Clients with several URLs](decisions/failing-over.md)
- [Sharing the API among tokens](decisions/sharing-the-api.md)
- [What answers tell a limited token](decisions/limited-tokens.md)
- [Addresses that name their head](decisions/named-addresses.md)
- [Reviewing a payment file](decisions/payment-files.md)
- [What one run of `pay` costs](decisions/a-commands-cost.md)
- [Pages that say what is so](decisions/truthful-pages.md)
- [Setting a firm up with no edits](decisions/setting-up.md)
- [Showing a slow head](decisions/showing-a-slow-head.md)
- [Serving books and sub-accounts](decisions/serving-books-and-sub-accounts.md)
- [Which defaults of commands and libraries are unsafe](decisions/defaults-of-commands-and-libraries.md)

### The wallet

The entries before the book describe the wallet of earlier releases, and why it was replaced.

- [Paying exactly once from a hot account](decisions/exactly-once-payments.md)
- [A wallet whose journal is old or lost](decisions/old-wallet-journals.md)
- [A wallet whose journal cannot make it pay twice](decisions/history-is-the-record.md)
- [What a wallet takes on a member's word](decisions/believing-members.md)
- [Reading every round by default](decisions/reading-every-round.md)
- [What a wallet may believe when history is silent](decisions/wallet-gaps.md)
- [Reused keys, sweeps and offline signing](decisions/keys-reuse-sweeps-and-offline-signing.md)
- [The wallet's book](decisions/the-wallets-book.md)
- [The wallet service on a book](decisions/the-wallet-on-a-book.md)
- [A faster wallet](decisions/a-faster-wallet.md)
- [The book's bell](decisions/the-books-bell.md)
- [Lone orders, and feeds that are behind](decisions/lone-orders.md)
- [The wallet's store](decisions/the-wallets-store.md)
- [A wallet under a heavy load](decisions/a-wallet-under-a-heavy-load.md)
- [One type for the manifests that a process knows](decisions/one-known-manifest.md)
- [The wallet's defaults](decisions/the-wallets-defaults.md)
- [Counting work and trials, with no clock](decisions/counting-work-and-trials.md)
- [What the wallets' simulator allows where a wallet cannot see](decisions/endings-behind-a-gap.md)
- [Two endings, and no status](decisions/two-endings-and-no-status.md)
- [Scouts in a mass close](decisions/scouts-in-a-mass-close.md)
- [What a move may believe](decisions/what-a-move-may-believe.md)
- [What can hold an exit](decisions/what-can-hold-an-exit.md)
- [What the fixes of 0.9.0 cost](decisions/what-the-fixes-cost.md)

### Trading and changing a head

Assets, swaps, new members, new releases, and the next head.

- [Assets and offers in the state](decisions/assets-in-the-state.md)
- [Swaps and reservations in the wallet](decisions/trades-in-the-wallet.md)
- [Amending an open head](decisions/amendments.md)
- [A successor: one command that moves a firm](decisions/a-successor.md)
- [Deleting the move](decisions/deleting-the-move.md)
- [The stay: a head outlives a member](decisions/the-stay.md)
- [Lists of withdrawals](decisions/lists-of-withdrawals.md)
- [Staged upgrades](decisions/staged-upgrades.md)
- [Handing the state to the next release](decisions/handing-over-the-state.md)
- [A take-back leaves a trace on the ledger](decisions/a-trace-of-a-take-back.md)

### Testing

How the promises are checked, and what each check found.

- [The simulator, and what it found](decisions/simulator.md)
- [Allowances in the checks](decisions/allowances.md)
- [A driver that is not the limit](decisions/driver.md)
- [The promise checker in 0.5.0](decisions/promise-checker.md)
- [Making the test run quick](decisions/quick-tests.md)
- [A newcomer's first build](decisions/first-build.md)
- [A short loop from an edit to a timing](decisions/a-short-loop.md), with the baseline of 0.9.0
- [Early builds of 0.11.0 beside 0.9.0](decisions/timings-of-0-10.md), on a machine without AVX-512
- [The units under a real systemd](decisions/systemd-units.md)
- [An audit of what waits for a sync, and what a dispute waits for](decisions/audit-of-syncs-and-disputes.md)
- [Can a peer use the holds on a close?](decisions/holds-on-a-close-audited.md)
- [Reading the store for syncs, deletions and passing errors](decisions/reading-the-store-for-order.md)
- [Checks that a rewrite lost](decisions/checks-that-a-rewrite-lost.md)
- [The first record under beats](decisions/the-first-record-under-beats.md)
- [The clearing day](decisions/the-clearing-day.md)
- [Packing wallets' traffic](decisions/packing-wallets-traffic.md)
- [Liars, trades and amendments on record](decisions/liars-trades-and-amendments-on-record.md)
- [The record of the release](decisions/the-record-of-the-release.md)
- [Simulating the verifier](decisions/simulating-the-verifier.md)
- [Stories in the checker](decisions/the-checkers-stories.md)
- [The record of 0.10.0](decisions/the-record-of-0-10.md)

### What was left

The last of these is the present list.

- [What the new rules and the wallet's book left](decisions/what-the-new-rules-left.md)
- [What beats, trades and amendments left](decisions/what-beats-trades-and-amendments-left.md)
- [What is left](decisions/what-is-left.md)

## Bugs

These can be read in any order. Each part begins with its fullest entries, which tend to state the rule that ended a whole family.

### Closing, contesting and restored disks

- [One gateway hid the others](bugs/one-gateway-hid-the-others.md)
- [Two upgrades and a lost disk within one round close the head](bugs/two-upgrades-in-one-round.md)
- [A watchtower that had been bypassed vouched for a new disk](bugs/a-bypassed-watchtower-vouched.md)
- [A URL that caught up on old blocks renewed the lease](bugs/lease-from-old-blocks.md)
- [Dates alone told a copy from the node's own folder, wrongly both ways](bugs/copies-told-by-dates.md)
- [A member that holds the ledger height back](bugs/lagging-heights.md)
- [Two nodes closed on a restored volume](bugs/a-mate-notices-a-restored-volume.md)
- [Four waits that ended too early, or never](bugs/one-deadline-and-closes-passed-on.md)
- [Two sound nodes with no leader never closed a stalled head](bugs/two-nodes-close-without-a-leader.md)
- [A liar used up the one contest of a node that had lost its disk](bugs/one-turn-for-late-certificates.md)
- [A group closed the head as soon as the ledger was back](bugs/group-closed-on-reconnecting.md)
- [A restart forgot a watchtower's word of a close](bugs/a-restart-forgot-the-watchtowers-word.md)
- [Commands believed a stuck first ledger URL](bugs/stuck-first-url.md)
- [After an exit on an old kit, every node stayed `closing`](bugs/old-kit-leaves-node-closing.md)
- [A member with no working fuel could not publish the header that it owed](bugs/owed-header-with-no-working-fuel.md)
- [One lagging node vouched for its whole group](bugs/one-lagging-node-vouched-for-its-group.md)
- [Spoilt copies of a close kept its author's contest out](bugs/spoilt-copies-starve-a-contest.md)
- [Two live processes with one key stalled the head through a peer with no proof](bugs/a-peer-with-no-proof.md)
- [`exit` never started where a look-up took over 10 s](bugs/exit-and-a-slow-name-server.md)
- [Peers' slow names kept a node from the ledger](bugs/slow-names-starve-the-ledger.md)
- [A restore by `rsync -rc --delete` passed for the node's own folder](bugs/a-restore-by-content.md)
- [A leader that was still cut off closed within its group's grace](bugs/a-blind-leader-closed-in-the-grace.md)
- [A signed round was only chosen, and two readers passed it over](bugs/a-signed-round-was-only-chosen.md)
- [A watchtower read its kit only at its start](bugs/watchtower-read-its-kit-once.md)
- [An order to close stopped a leaderless group from closing](bugs/order-stopped-the-leaderless-close.md)
- [Members closed the head as soon as the ledger was back](bugs/closed-on-reconnecting.md)
- [A group's watchtower vouched for a node on an empty disk](bugs/a-groups-watchtower-vouched.md)
- [A node on a backup closed on the backup's snapshot](bugs/close-from-a-backup.md)
- [A node let a stale close stand, though its mate had the certificate](bugs/mates-share-their-certificate.md)
- [A source made `exit` pay for a contest in every block](bugs/exit-pays-for-each-certificate.md)
- [Fuel in small entries counted, but could not be spent](bugs/fuel-in-small-entries.md)
- [A node on a new disk closed on the ledger's old header](bugs/close-from-a-new-disk.md)
- [A watchtower on an empty disk made a new token](bugs/watchtowers-new-token.md)
- [A group forgot a postponement](bugs/postponement-in-a-group.md)
- [One huge reply ended `exit` before it contested](bugs/one-huge-reply-ended-exit.md)
- [A ledger with all its connections taken](bugs/a-full-ledger.md)
- [A restart forgot a postponement](bugs/postponement-forgotten.md)
- [The ledger's replies had no size limit](bugs/ledger-replies-had-no-limit.md)
- [A node that restarted often never closed](bugs/restarts-kept-a-head-open.md)
- [A flipped bit made a watchtower forget what its kit still had](bugs/watchtower-forgets-its-kit.md)
- [Enough fuel in small entries never became a reserve](bugs/reserve-from-small-entries.md)
- [A stranger's head could make the ledger's blocks unreadable](bugs/small-order-payout.md)
- [A replaced process closed the healthy head](bugs/replaced-process-closes.md)
- [A peer kept a group from ever closing](bugs/elections-restart-the-countdown.md)
- [A node that could not pay for `Settle` stopped asking for fuel](bugs/no-alarm-for-the-last-fee.md)
- [A group gave its watchtower certificates that liars showed late](bugs/tower-got-late-certificates.md)
- [Two new heads shared a fuel key unnoticed](bugs/two-heads-on-one-fuel-key.md)
- [One changed flag undid every `ledger set`](bugs/ledger-restart-forgets-settings.md)
- [A group's watchtower could be made to pay a contest in every block](bugs/watchtower-pays-for-each-certificate.md)
- [A postponement let a node sign after an erased final block](bugs/alarm-forgotten-in-a-postponement.md)
- [A restarted node closed before it could save](bugs/restart-closes-before-a-lease.md)
- [A stopped node left a kit that lacked saved snapshots](bugs/old-kit-after-a-stop.md)
- [`exit` could close a head without `--yes`](bugs/exit-closes-unconfirmed.md)
- [A release that crashed a moment after its start left no guard](bugs/a-late-crash-left-no-guard.md)
- [A poll stayed at a failed gateway](bugs/a-poll-stayed-at-a-failed-gateway.md)
- [A replayed view blinded a guard for good](bugs/a-replayed-view-blinded-a-guard.md)
- [`exit` called a loss a success](bugs/an-exit-called-a-loss-a-success.md)
- [A staged program died with the data disk](bugs/a-staged-program-died-with-the-data-disk.md)
- [A record about stays shut out the installed release](bugs/a-record-shut-out-the-installed-release.md)
- [A stop was lost in the switch](bugs/a-stop-was-lost-in-the-switch.md)
- [Under its systemd unit, a watchtower lost its token with its disk](bugs/a-watchtowers-unit-lost-its-token.md)
- [A yes to a program that could not start](bugs/a-yes-to-a-program-that-could-not-start.md)
- [`close --yes` closed a restored node on its old snapshot](bugs/an-order-closed-a-restored-node.md)
- [An outage of the ledger's offers closed a healthy head](bugs/an-outage-of-offers-closed-the-head.md)
- [Former keys' high number outranked a whole log](bugs/certificates-compared-by-number.md)
- [A restored node closed before it had heard its watchtower](bugs/closed-before-hearing-the-watchtower.md)
- [A restored node took former members for every peer, and closed](bugs/former-members-counted-as-every-peer.md)
- [Processes that missed the switch for good](bugs/processes-that-missed-the-switch.md)
- [The early guard had only the replaced fuel key](bugs/the-early-guard-had-the-replaced-fuel-key.md)
- [An order that was on no disk got 200](bugs/a-200-for-an-order-on-no-disk.md)
- [A forged number put off the header that a new disk owes](bugs/a-forged-number-put-off-the-owed-header.md)
- [A made-up edition in a kit disarmed a node or watchtower](bugs/a-made-up-edition-in-a-kit.md)
- [A round robin kept a guard blind](bugs/a-round-robin-kept-a-guard-blind.md)
- [A watchtower gave up on read errors at its start](bugs/a-watchtower-gave-up-at-its-start.md)
- [`exit` gave up at a busy or lagging gateway](bugs/exit-gave-up-at-a-busy-gateway.md)
- [Low fuel refused an order to close](bugs/low-fuel-refused-an-order.md)
- [A scout's second request always hung](bugs/a-scouts-second-request-always-hung.md)
- [One read error ended a watchtower at its start](bugs/a-read-error-ended-a-starting-watchtower.md)
- [An exit waited for ever once a turn had replaced its key](bugs/a-turn-overtook-an-exit.md)
- [A lying source burnt an exit's fuel with cents](bugs/cents-burnt-an-exits-fuel.md)
- [`claim --url` believed a member that denied a page](bugs/a-claim-believed-no-page.md)
- [`claim` paid no list unless its key had a member's reserve](bugs/a-claim-kept-a-dispute-reserve.md)
- [`claim --lists` succeeded with a saved list unpaid](bugs/a-claim-overlooked-a-list-that-the-ledger-lacked.md)
- [After a move, a new sub-account's feed begins with a false gap](bugs/a-new-sub-accounts-feed-begins-with-a-gap.md)
- [A move's second run leaves the feed of a revoked key open](bugs/a-second-run-leaves-a-revoked-keys-feed-open.md)
- [A watchtower on a full disk exited 1 on SIGTERM](bugs/a-watchtowers-stop-failed-on-a-full-disk.md)
- [A node that lacked its new keys took an order to close](bugs/an-order-with-no-key-to-send-it.md)
- [A guard kept its last fee for `Settle`, though a contest would have gained more](bugs/the-last-fee-settled-a-loss.md)
- [Marks that did not decode ended a start with a panic](bugs/undecodable-marks-ended-a-start.md)
- [After a rollback, `claim --lists` said to fund a key that had enough](bugs/a-claim-blamed-its-key-for-a-rollback.md)
- [An erased stay gave way to a settlement](bugs/an-erased-stay-gave-way-to-a-settlement.md)
- [An old order was called a mistake](bugs/an-old-order-was-called-a-mistake.md)
- [A full disk hid a close after a stay](bugs/a-full-disk-hid-a-close-after-a-stay.md)
- [An undone round was salvaged](bugs/an-undone-round-was-salvaged.md)
- [An undone header named a checkpoint](bugs/an-undone-header-named-a-checkpoint.md)
- [A lone node's close promised too much](bugs/a-lone-close-promised-too-much.md)
- [Tests of stays raced the ledger, and one hid a silent disk](bugs/stays-raced-the-ledger-in-tests.md)
- [A pick of one chain used up the other's stage](bugs/a-pick-of-one-chain-used-up-a-stage.md)
- [A liar's own contests burnt an exit's fuel](bugs/a-liars-own-contests-burnt-an-exits-fuel.md)
- [One rollback could erase a gain that looked small](bugs/a-rollback-erased-a-small-gain.md)
- [`exit` weighed a gain against its own kit, and not the ledger's snapshot](bugs/an-exit-weighed-a-gain-against-its-own-kit.md)
- [Lying sources can use up an exit's turns](bugs/lying-sources-can-use-up-an-exits-turns.md)
- [An inflated height got an honest member blamed](bugs/an-inflated-height-got-an-honest-member-blamed.md)

### Disks that fail or hang

- [An I/O error is a slow disk](bugs/an-error-is-a-slow-disk.md)
- [A stand-in that never left](bugs/a-stand-in-that-never-left.md)
- [Read errors that lasted over 10 s at a start lost a payment](bugs/lasting-read-errors-at-a-start.md)
- [A node that had not read its log spoke for its member](bugs/a-start-without-its-log.md)
- [A lost disk revived a token, and a hung start ignored SIGTERM](bugs/a-revoked-token-and-a-hung-start.md)
- [A member stays halted after its disk works again](bugs/failed-log-needed-a-restart.md)
- [Read errors and hangs still hid a certificate, in three places](bugs/more-passing-read-errors.md)
- [Read errors destroyed older segments of the log](bugs/read-errors-destroyed-older-segments.md)
- [Damage in the last record passed for a crash](bugs/closing-frame.md)
- [Read errors that came and went threw a sound log away](bugs/read-errors-after-the-start.md)
- [A passing read error at a node's start cost it the contest](bugs/read-errors-at-a-start.md)
- [A leader whose followers' disks hung never closed](bugs/hung-followers-kept-a-head-open.md)
- [A disk that could not be written hid the log](bugs/read-only-disk-hid-the-log.md)
- [A watchtower did not start on a full disk](bugs/watchtower-on-a-full-disk.md)
- [With one node's disk hung, neither other could restart](bugs/hung-disk-blocked-restarts.md)
- [The log lost its end in silence, in two more ways](bugs/the-logs-lost-end.md)
- [A start hung before its guard began](bugs/a-hung-look-for-the-kit.md)
- [Look-ups on a hung disk had no deadline](bugs/look-ups-on-a-hung-disk.md)
- [One failed read made a sound folder a copy](bugs/one-read-error-made-a-copy.md)
- [Half a second of read errors in the log lost a payment](bugs/read-errors-in-the-log-at-a-start.md)
- [A watchtower on a hung disk stopped taking certificates](bugs/a-hung-watchtower-stopped-listening.md)
- [A watchtower whose start hung on one file never contested](bugs/watchtower-start-on-a-hung-file.md)
- [A hung disk cut a node off from the ledger](bugs/hung-lease-writes.md)
- [One hung file hid a sound log from `exit` and from a starting node](bugs/one-hung-file-hid-the-log.md)
- [A node that was restarted on a hung disk never contested](bugs/restart-on-a-hung-disk.md)
- [A hung mount of the object store blocked the start](bugs/hung-store-mount-blocked-the-start.md)
- [A watchtower with a damaged token did not start](bugs/watchtower-with-a-damaged-token.md)
- [With a hung disk a node never sent its `Close`](bugs/hung-disk-never-closes.md)
- [Backups made of links were cut and overwritten](bugs/linked-backups.md)
- [`exit` refused all kits for one, and hid damage to a log](bugs/exit-and-damaged-files.md)
- [A member stayed halted after the trouble had passed](bugs/halted-after-a-passing-error.md)
- [One read error hid a part until the next start](bugs/one-read-error-hid-a-part.md)
- [A file that the file system called corrupt was never mended](bugs/corrupt-file-was-retried-for-ever.md)
- [Segments that were set aside filled only one hole](bugs/aside-filled-only-one-hole.md)
- [`exit` waited for ever on a hung folder](bugs/exit-waited-for-a-hung-folder.md)
- [A passing error at load deleted sound checkpoints](bugs/passing-error-deletes-state.md)
- [A watchtower on a hung disk said that it was ready](bugs/watchtower-ready-on-a-hung-disk.md)
- [Each power cut left a `lease.kept-N`](bugs/a-power-cut-left-a-kept-lease.md)
- [A node that waited for its disk had no API](bugs/no-api-while-a-start-waits.md)
- [A read error passed for a missing file](bugs/read-errors-passed-for-missing-files.md)
- [Any read error stopped the ledger, and few were mended](bugs/read-errors-stopped-the-ledger.md)
- [The ledger believed a cache that did not fit its journal](bugs/the-ledger-believed-its-cache.md)
- [Four assumptions about the disk](bugs/four-assumptions-about-the-disk.md)

### Answers about a transfer

- [A logged transfer is never refused](bugs/a-logged-transfer-is-never-refused.md)
- [Look-ups of pending transfers that were skipped](bugs/skipped-pending.md)
- [A move dropped a `pending` transfer, and a volume's snapshot paid a refused one](bugs/when-it-became-pending.md)
- [A `pending` child outlived its maker](bugs/watching-makers.md)
- [A backup of a blank log paid a refused transfer](bugs/early-backup-pays-a-refused-transfer.md)
- [An upgrade dropped a `pending` transfer](bugs/pending-dropped-from-a-sound-folder.md)
- [A restored backup paid a transfer that a fetched round had refused](bugs/a-header-older-than-what-it-ran.md)
- [A follower showed `saved` one sync early](bugs/a-follower-showed-saved-too-early.md)
- [Four limits of a group's answers](bugs/limits-of-a-groups-answers.md)
- [A `pending` resend was dropped with the backup's copy of it](bugs/a-resend-rested-on-a-backups-record.md)
- [A limited token was told that its saved payment was rejected](bugs/limited-look-up-said-rejected.md)
- [A transfer was refused for a missing input, and then saved](bugs/refused-by-the-next-leader.md)
- [A `pending` child ended as `history_gone`](bugs/child-of-a-parent-sent-elsewhere.md)
- [A backup with no checkpoints paid a refused transfer](bugs/a-damaged-backup-paid-a-refused-transfer.md)
- [A restored backup paid a refused transfer](bugs/backup-revives-a-refused-transfer.md)
- [A former leader's refusal ended a transfer that was `pending`](bugs/late-refusal-from-a-former-leader.md)
- [A node that had joined by an image dropped a `pending` transfer](bugs/image-dropped-a-pending-transfer.md)
- [A cut-off node with a watchtower served stale balances](bugs/cut-off-site-reads-stale.md)
- [After a close, followers had no verdict on what was `pending`](bugs/pending-unknown-at-followers.md)
- [A refused transfer was saved after a restart or a hand-over](bugs/refused-then-saved.md)
- [After a crash, `saved` needed the peers again](bugs/saved-needs-peers-after-a-crash.md)
- [A chained `pending` transfer ended as `history_gone`](bugs/chained-pending-ends-unknown.md)
- [A backlog of expired `pending` transfers stalled the head](bugs/an-expired-backlog-stalled-the-head.md)

### Groups

- [A leader that was cut off twice in an idle head handed over only once](bugs/turns-at-leading.md)
- [A backlog kept a group without a leader](bugs/backlog-kept-a-group-leaderless.md)
- [A retired node made a second group](bugs/retired-node-made-a-second-group.md)
- [A node that does not lead calls its peers](bugs/calls-to-peers.md)
- [A retirement that is lost with both disks](bugs/a-retirement-lost-with-both-disks.md)
- [A leader took its own backlog for a cut path](bugs/slow-link-taken-for-a-cut.md)
- [A retirement was confirmed before any disk had it](bugs/retirement-on-one-disk.md)
- [A follower says `not_here_yet` at once for a stored transfer](bugs/a-follower-waits-for-no-download.md)
- [A leader with no path to a distant peer never handed over](bugs/cut-leader-never-handed-over.md)
- [The last node of a group stayed `closing` if it lacked a round](bugs/last-node-never-settled.md)
- [The last follower never sent the `Settle` of an agreed end](bugs/follower-never-settled-an-agreed-end.md)
- [A deposed leader refused an account's new key](bugs/a-deposed-leader-refused-a-new-key.md)
- [A follower mixed two views of the settlement](bugs/a-follower-mixed-two-views-of-the-settlement.md)
- [A group's time-outs were fixed](bugs/a-groups-time-outs-were-fixed.md)
- [A leader whose links kept breaking stayed](bugs/a-leader-with-breaking-links-stayed.md)
- [A peer's number ended a follower](bugs/a-peers-number-ended-a-follower.md)
- [A group had no leader after a settlement below its best certificate](bugs/a-settled-group-had-no-leader.md)
- [A leader with a thin link to one peer stays](bugs/a-thin-link-to-one-peer.md)
- [A group approved although two nodes lacked the new fuel key](bugs/mates-lacked-the-new-fuel-key.md)
- [Orders at a deposed leader](bugs/orders-at-a-deposed-leader.md)
- [An order that was held up undid a later one](bugs/an-order-overtook-a-later-one.md)
- [A leader that could not read hid its mates' history](bugs/a-leader-that-could-not-read-hid-its-mates-history.md)
- [Clients' calls kept a group from closing](bugs/calls-kept-a-helpless-leader-in-office.md)
- [Equally slow nodes passed the lead back and forth](bugs/equally-slow-nodes-pass-the-lead.md)
- [Followers showed stale approvals](bugs/followers-showed-stale-approvals.md)
- [A wiped follower stayed halted](bugs/a-wiped-follower-stays-halted.md)

### History and catching up

- [What headers cannot show](bugs/what-old-headers-cannot-show.md)
- [A burst's room in the log](bugs/a-bursts-room-in-the-log.md)
- [A count with no leader, across restarts and pauses](bugs/a-leaderless-count-and-gaps.md)
- [One peer could forge version 1 payers](bugs/unproven-payers.md)
- [Catching up over a slow link fetched each reply many times](bugs/slow-link-got-each-reply-many-times.md)
- [A node with `keep_days` lost its way to the final state](bugs/the-final-state-expired.md)
- [Moving a group's nodes lost the history below a gap](bugs/a-move-lost-history-below-a-gap.md)
- [A node stayed `closing` although history led to the final snapshot](bugs/final-state-from-late-history.md)
- [An unset clock made a rebuilt member adopt a bare mount point](bugs/unset-clock-adopts-a-bare-mount.md)
- [The last part was never stored, and stored parts were never checked](bugs/the-last-part.md)
- [A store's archive ended before the final snapshot](bugs/the-last-part-had-no-certificate.md)
- [Three faults of real object stores](bugs/stores-as-they-really-are.md)
- [History that a peer or a follower had was called gone](bugs/follower-never-asked-peers.md)
- [A new disk took a bare mount point for its store](bugs/a-new-disks-store.md)
- [A late node of a group put undone rounds back into the store](bugs/undone-parts-came-back.md)
- [One lost part hid all older ones](bugs/below-a-gap.md)
- [Another head's history was served](bugs/another-heads-history.md)
- [A rebuilt member said that no history was missing](bugs/history-called-whole-too-soon.md)
- [The object store showed payments that were never saved](bugs/unsaved-rounds-in-the-store.md)
- [Moving a group's nodes in turn lost its history](bugs/rolling-move-lost-history.md)
- [A peer could strip the certificates from history](bugs/history-without-certificates.md)
- [With `keep_days`, history started after the final snapshot](bugs/the-limit-passed-the-final-snapshot.md)
- [Two ways in which history's writer ran away](bugs/history-writer-runaways.md)
- [The log grew with the skipped transfers](bugs/skipped-transfers-in-every-segment.md)
- [A restored node could not settle from its store, after a settlement on an old kit](bugs/a-stored-part-past-the-final-snapshot.md)
- [After a settlement on an old kit, a sound node gave up all its history](bugs/undone-rounds-were-a-hole.md)
- [Below a gap, a store's outage made a saved transfer `history_gone`](bugs/an-outage-below-a-gap.md)
- [A lost history folder adopted a bare mount point](bugs/lost-history-folder-adopts-a-bare-mount.md)
- [A transfer in a stored part below a gap was called gone](bugs/stored-part-below-a-gap-called-gone.md)
- [A leader that was filling in made a peer call history gone](bugs/a-leader-speaks-for-its-mates.md)
- [A slow member between sites named its peer](bugs/a-distant-slow-member-named-its-peer.md)
- [A group's node called undone parts lost](bugs/undone-parts-were-called-lost.md)
- [An archive ran past the settlement in silence](bugs/archive-past-the-settlement.md)
- [No new archive could be made above a gap](bugs/no-archive-above-a-gap.md)
- [A wiped member was never repaired](bugs/catch-up-reply-too-large.md)
- [A look-up in the object store waited for peers](bugs/stored-lookup-needed-a-peer.md)
- [Feeds went past the snapshot that the head had settled on](bugs/history-past-the-final-snapshot.md)
- [A failing chore starved the others](bugs/a-failing-chore-starved-the-others.md)
- [A gateway's page made history gone](bugs/a-gateways-page-made-history-gone.md)
- [A joiner's new store was refused](bugs/a-joiners-store-was-refused.md)
- [One lost volume stopped all later ones](bugs/a-lost-volume-stopped-later-ones.md)
- [One refused page restarted a whole listing](bugs/a-refused-page-restarted-a-listing.md)
- [A store with `keep_days` could not pay outside owners](bugs/a-store-with-no-first-rounds.md)
- [One unreadable object stopped the repair of all later ones](bugs/an-unreadable-object-stopped-repairs.md)
- [A kept balance could be read from two indexes](bugs/kept-balance-from-two-indexes.md)
- [Old history filled the disk while the store was away](bugs/old-history-filled-the-disk.md)
- [The object store's client stayed at a failed gateway](bugs/the-store-stayed-at-a-failed-gateway.md)
- [A move ignored the store's checkpoint](bugs/a-move-ignored-the-stores-checkpoint.md)
- [A node with a store still grew in memory](bugs/memory-with-a-store-still-rose.md)
- [One caller fills the queue of old look-ups](bugs/one-caller-fills-the-queue-of-old-look-ups.md)
- [One unreadable object stopped all volumes](bugs/one-cold-object-stopped-all-volumes.md)
- [Peers could not stand in for a volume](bugs/peers-cannot-stand-in-for-a-volume.md)
- [Volumes that a lost disk left stayed in the object store](bugs/a-lost-disks-volumes-stay.md)
- [A restore in place hid a reader from the move](bugs/a-restore-in-place-hid-a-reader.md)
- [A leaver that was put back from a backup vouched for a later payment](bugs/a-restored-leaver-vouches.md)
- [Expired parts that a settlement needs never reached the store](bugs/needed-parts-never-reached-the-store.md)
- [A settlement spoiled a store's folder that was out of use](bugs/a-settlement-spoiled-a-folder-out-of-use.md)
- [A store whose history started late had no checkpoint](bugs/a-store-that-started-late-had-no-checkpoint.md)
- [One damaged checkpoint in a store hid its sound copies](bugs/one-damaged-checkpoint-hid-its-copies.md)
- [A later checkpoint stopped a move](bugs/a-later-checkpoint-stopped-a-move.md)
- [Deletes in a bucket with versioning only hid their objects](bugs/deletes-that-only-hid.md)
- [Lists that never ended](bugs/lists-that-never-ended.md)

### Amendments and trades

- [History that former members signed](bugs/former-members.md)
- [A joiner said `saved` while the others could still undo it](bugs/a-joiner-vouched-too-early.md)
- [Offers after the settlement](bugs/offers-after-the-settlement.md)
- [One member made up a later manifest](bugs/a-made-up-manifest.md)
- [A backup brought back an approval that was taken back](bugs/a-backup-brought-back-an-approval.md)
- [One busy round of another asset stopped a wallet's feed for good](bugs/a-full-page-stopped-the-feed.md)
- [A joiner could not exit with its own kit or folder](bugs/a-joiner-could-not-exit.md)
- [A joiner's late `rekey` closed the head](bugs/a-joiners-late-rekey.md)
- [A joiner's watchtower that lacked fuel closed the head](bugs/a-joiners-watchtower-lacked-fuel.md)
- [A feed or webhook that fell behind never caught up](bugs/a-late-feed-never-caught-up.md)
- [A firm that had left could not read its own history](bugs/a-leaver-cannot-read-its-history.md)
- [A leaver was let go with a deposit, a list or a transfer under way](bugs/a-leaver-left-money-behind.md)
- [A leaver vouched for snapshots, and readiness ignored amendments](bugs/a-leaver-still-answered.md)
- [A node or watchtower kept a dropped proposal](bugs/a-node-kept-a-dropped-proposal.md)
- [A higher fee that was never agreed stopped withdrawals](bugs/a-withdrawn-fee-took-the-fuel.md)
- [An amendment took keys that serve another head](bugs/an-amendment-took-another-heads-keys.md)
- [Fuel was judged by only one of two dispute fees](bugs/fuel-judged-by-one-fee.md)
- [Nobody could fetch from a leaver after the turn](bugs/nobody-fetches-from-a-leaver.md)
- [Version 1 receipts and a store's archive failed after an amendment](bugs/old-papers-after-an-amendment.md)
- [`HeadwaterHalted` paged a firm that had left](bugs/a-firm-that-had-left-was-paged.md)
- [A firm that had yet to join said that it closes the head](bugs/a-joiner-said-that-it-closes.md)
- [A firm that had left closed a head whose members were waiting](bugs/a-leaver-closed-a-waiting-head.md)
- [A leaver that lost its disk took transfers again](bugs/a-wiped-leaver-took-transfers.md)
- [Receipts went by an announced manifest](bugs/receipts-went-by-an-announced-manifest.md)
- [The node of a firm that has left stayed `closing`](bugs/a-leavers-node-stays-closing.md)
- [A stranger's small payment voided an approval during a restart](bugs/a-strangers-coins-void-an-approval.md)
- [A node that fell back to 0.8.0 forgot its approval](bugs/a-fallback-forgot-an-approval.md)
- [A leaver's whole archive was called short](bugs/a-leavers-whole-archive-was-called-short.md)
- [`--despite-pending` let a joiner's `rekey` close the head](bugs/despite-pending-let-a-joiners-rekey-in.md)

### Changes of an account's key

- [An address that was used again lost its endings](bugs/an-address-that-is-used-again.md)
- [The feed skipped what an address took in before the cursor met it](bugs/a-place-for-each-address.md)
- [A stranger took a new account's ids](bugs/strangers-and-unlisted-formers.md)
- [A crowd of sweeps hid the old key](bugs/a-crowd-hid-the-old-key.md)
- [A stranger halted a paying wallet through a former address](bugs/sweeps-to-an-idle-former.md)
- [A wallet kept an old key, and the sweep's history was gone](bugs/an-old-key-behind-a-gap.md)
- [A reused address was swept last, and its payments were not in the feed](bugs/a-reused-address-swept-last.md)
- [The feed lost a reused address's payments at a return to an earlier key](bugs/a-return-to-an-earlier-key.md)
- [A cancelled id was paid, as the sender of a sweep back was listed late](bugs/a-sweep-back-listed-late.md)
- [A late sweep put payments behind a shop's cursor](bugs/a-late-sweep-put-payments-behind-the-cursor.md)
- [The feed went wrong at a change of key](bugs/one-feed-for-an-account.md)
- [More ways round a change of key](bugs/more-ways-round-a-change-of-key.md)
- [`sweep` succeeded where it had not done its job](bugs/a-sweep-that-proved-nothing.md)
- [Strangers blocked a sweep back](bugs/strangers-blocked-a-sweep-back.md)
- [Strangers halted a standby through an unused account](bugs/a-crowd-halted-the-standby.md)
- [A wallet with the old key served a false feed](bugs/the-old-keys-feed.md)
- [A cancellation was written at a swept address, and the id was paid later](bugs/a-raced-cancellation-at-a-swept-address.md)
- [A member hid an account's first spell](bugs/hidden-money-paid-an-id-twice.md)
- [A wallet swept for ever after a gap](bugs/endless-sweeps-after-a-gap.md)
- [A new key put every id in doubt](bugs/a-new-key-and-old-history.md)
- [Reruns after a change of key](bugs/reruns-after-a-change-of-key.md)
- [A command forgot `--former`](bugs/formers-outlast-the-cache.md)
- [A stolen key turned `failed` into `saved`](bugs/a-stolen-key-changes-an-ending.md)
- [An upgrade dropped a former address from the feed](bugs/an-upgrade-dropped-a-former-from-the-feed.md)
- [Unpaid ids were kept from the next head](bugs/ids-that-the-old-key-had-taken.md)
- [`send` swept to an address that had spent](bugs/sending-a-sweep-to-a-used-address.md)
- [A pair's hand-over paid rescued money to a stolen owner key](bugs/a-hand-over-paid-a-stolen-owner.md)
- [A replaced key spent in the next head, and on the main ledger](bugs/a-replaced-key-came-back.md)
- [A stolen key's money could not all be rescued](bugs/a-stolen-keys-money-could-not-all-be-rescued.md)
- [An old record passed for a change of key](bugs/an-old-record-passed-for-the-present.md)
- [`rekey --book` took a closed book for an adopted one](bugs/a-closed-book-was-taken-for-adopted.md)
- [A replaced key forged income in the next head](bugs/a-replaced-key-forged-income-in-the-next-head.md)
- [A stolen key faked a deposit under the account's id](bugs/a-stolen-key-faked-a-deposit.md)
- [A thief could hold off the revocation of its key](bugs/a-thief-held-off-its-revocation.md)
- [A thief undid a stop in a new book](bugs/a-thief-undid-a-stop-in-a-new-book.md)
- [A thief's early links changed an ending](bugs/a-thiefs-early-links-changed-an-ending.md)
- [A thief's note lengthened a former address's feed](bugs/a-thiefs-note-lengthened-a-feed.md)
- [Copies of a revocation filled the queue for one fee](bugs/copies-of-a-revocation-filled-the-queue.md)
- [A stolen head key took a deposit](bugs/a-stolen-head-key-took-a-deposit.md)

### The wallet and its ids

- [Orders that nobody meant, and errors that named the wrong cause](bugs/orders-that-nobody-meant.md)
- [A webhook stopped, or crawled, in silence](bugs/a-webhook-stopped-in-silence.md)
- [Volumes that Kubernetes mounts](bugs/volumes-that-kubernetes-mounts.md)
- [Ids that leave their scope](bugs/an-ids-scope.md)
- [Answers that only one journal knew of](bugs/what-only-a-journal-knew.md)
- [One call had an order paid, and returned `failed`](bugs/a-wallet-call-crossed-heads.md)
- [A listing hid entries that were older than history](bugs/entries-older-than-history.md)
- [Payments came into the feed behind a reader's cursor](bugs/payments-behind-the-cursor.md)
- [A token came back, and an ending did not last](bugs/a-token-came-back.md)
- [The list of ended ids skipped those of a late address](bugs/ended-ids-behind-the-cursor.md)
- [What a payer cannot know](bugs/what-a-payer-cannot-know.md)
- [A partner in another head](bugs/partners-in-different-heads.md)
- [A false height or listing stopped a wallet](bugs/false-heights-and-listings.md)
- [One limited token held up a wallet's other accounts](bugs/one-caller-held-up-a-wallet.md)
- [A member left incoming payments out, or repeated one](bugs/a-member-edited-incoming-payments.md)
- [A standby waited for a partner that could not pay](bugs/a-partner-that-cannot-pay.md)
- [A wallet in another head answered a client's lists](bugs/lists-from-another-head.md)
- [Two wallets both gave way](bugs/both-wallets-gave-way.md)
- [With no `ledger`, orders stayed pending for ever](bugs/a-wallet-needs-the-ledger.md)
- [A settlement made a wallet give up its order](bugs/a-settlement-with-pruned-history.md)
- [A standby behind a gap read nothing](bugs/a-standby-behind-a-gap.md)
- [A command believed its member's manifest](bugs/ids-need-their-head-named.md)
- [New money starved an account's payments](bugs/new-money-starved-payments.md)
- [A wallet's reload kept its members' tokens](bugs/a-wallets-reload.md)
- [Paying commands stayed at a node that could not save](bugs/a-wallet-and-a-groups-urls.md)
- [A stray folder aborted the wallet](bugs/strays-in-a-wallets-cache.md)
- [An ended id was pending again after a quick restart](bugs/pending-again-after-a-quick-restart.md)
- [A payment with no id was made again in the next head](bugs/a-rerun-in-the-next-head.md)
- [A wallet took the last head's cursor](bugs/a-wallets-cursors-name-their-head.md)
- [`withdraw --id` failed at a cut-off node in every rerun](bugs/a-rerun-at-a-cut-off-node.md)
- [The list skipped ids that failed after the settlement](bugs/listing-ids-after-the-settlement.md)
- [One account's withdrawals held up every account's endings](bugs/endings-wait-by-account.md)
- [A paid id read `pending` at a restored or new journal](bugs/a-backup-brought-its-seal.md)
- [Cursors and webhooks never got what they had passed](bugs/a-cursor-passed-what-was-asked-later.md)
- [A customer's token saw more than its own](bugs/a-customer-saw-too-much.md)
- [One failed write ended all customers' tokens, and a torn end was called harmless](bugs/a-failed-write-ended-all-tokens.md)
- [A false listing moved other customers' money](bugs/a-false-listing-moved-other-customers-money.md)
- [A withdrawal of another chain reads `final` behind a gap](bugs/a-gap-hides-another-chain.md)
- [A gap in history was passed over, or put too much in doubt](bugs/a-gap-lost-its-place.md)
- [A reused address's feed left entries out in silence](bugs/a-large-late-sweep.md)
- [A limited token could make itself a wider one](bugs/a-limited-token-made-a-wider-one.md)
- [A member set a wallet's height, and made it disown its cursors](bugs/a-member-set-the-wallets-present.md)
- [A withdrawal behind a payment stopped the wallet, and statements lacked ids](bugs/a-position-inside-a-snapshot.md)
- [A restore in place passes the seal](bugs/a-restore-in-place-passes-the-seal.md)
- [A thief could change a final status](bugs/a-thief-could-change-a-final-status.md)
- [A thief's note barred wallets and commands](bugs/a-thiefs-note-barred-wallets-and-commands.md)
- [A thief's note made an address the firm's](bugs/a-thiefs-note-made-an-address-the-firms.md)
- [After a change of address, a customer's token could not be taken away](bugs/a-token-outlived-its-address.md)
- [A restarted wallet forgot an added asset](bugs/a-wallet-forgot-an-added-asset.md)
- [A whole batch was half paid by a pair](bugs/a-whole-batch-was-half-paid-by-a-pair.md)
- [An accepted offer read `declined`](bugs/an-accepted-offer-read-declined.md)
- [An ended order stopped a start](bugs/an-ended-order-stopped-a-start.md)
- [A revoked token paid, and an old request killed a new token](bugs/an-order-outlived-its-token.md)
- [An order outlives a token of the file](bugs/an-order-outlives-a-token-of-the-file.md)
- [A deposit of a round that was never saved was posted as income](bugs/an-unsaved-deposit-was-income.md)
- [Balances moved twice](bugs/balances-moved-twice.md)
- [With no ledger, a wallet believed keys that had been replaced](bugs/former-keys-and-no-ledger.md)
- [Ids that a move left behind](bugs/ids-that-a-move-left-behind.md)
- [Income that nobody had seen came back as a sweep](bugs/income-came-back-as-a-sweep.md)
- [Many entries froze a wallet](bugs/many-entries-froze-a-wallet.md)
- [The hold for a lost ledger had two faults of its own](bugs/no-ledger-holds-too-much.md)
- [One customer's token took the wallet's memory, or held up its webhook](bugs/one-customer-took-the-wallet.md)
- [Orders from just after the settlement](bugs/orders-around-the-settlement.md)
- [Orders held the wrong money](bugs/orders-held-the-wrong-money.md)
- [Resends drained a token's rate](bugs/resends-drained-a-tokens-rate.md)
- [Some orders never got a turn](bugs/some-orders-never-got-a-turn.md)
- [A backup that was copied over a journal passed its seal](bugs/a-backup-passed-the-seal.md)
- [A batch that was half paid was refused as never taken](bugs/a-begun-batch-was-refused-whole.md)
- [A former address got a new feed in the next head](bugs/a-former-address-got-a-feed-in-the-next-head.md)
- [In a journal, a read error meant that a file was not there](bugs/a-journals-read-error-meant-no-file.md)
- [A gateway that lagged but moved confirmed replaced head keys](bugs/a-lagging-gateway-confirmed-old-keys.md)
- [A later journal forgot which ids it lacked](bugs/a-later-journal-forgot-what-it-lacked.md)
- [A member that invents money, or shows a gone offer, kept an order waiting](bugs/a-liar-kept-an-order-waiting.md)
- [A move did not know of a reader, and left its income behind](bugs/a-move-did-not-know-a-reader.md)
- [A move that stopped early was forgotten by the next](bugs/a-move-that-stopped-early-was-forgotten.md)
- [A pruned archive made a book look empty](bugs/a-pruned-archive-made-a-book-look-empty.md)
- [A reused address's feed listed only 16,384 entries](bugs/a-reused-addresss-feed-was-cut-short.md)
- [Upgrading a pair one wallet at a time voided limited tokens' cursors](bugs/a-rolling-upgrade-voided-limited-cursors.md)
- [An account's `since` outlived its head](bugs/a-since-outlived-its-head.md)
- [A wallet's status, metrics and list of sub-accounts showed only the coin](bugs/a-wallets-status-showed-only-the-coin.md)
- [A whole batch was taken on invented money](bugs/a-whole-batch-was-taken-on-invented-money.md)
- [A journal of 0.6.0 made a stranger's address the firm's](bugs/an-old-journal-listed-a-stranger.md)
- [A pending order was paid after its token was taken out of the file](bugs/an-order-outlived-a-token-of-the-file.md)
- [An undated order failed after a settlement, and was paid in the next head](bugs/an-undated-order-failed-and-was-paid.md)
- [One customer's cancellations made the wallet busy for all](bugs/cancellations-took-the-room-of-all.md)
- [Accounts that were behind each fetched every round](bugs/late-accounts-each-fetched-every-round.md)
- [Three slips got past a move's checks](bugs/three-slips-past-a-moves-checks.md)
- [History that was said to be gone hid a replaced key's early spend](bugs/a-gap-hid-an-early-spend.md)
- [A change of a customer's token that timed out can end a later token](bugs/a-late-change-ends-a-later-token.md)
- [A move passes over a head where the wallet has paid](bugs/a-move-passes-over-a-head-where-ids-were-paid.md)
- [A refused move leaves a journal that credits a thief](bugs/a-refused-move-leaves-a-working-journal.md)
- [A journal that was made again honoured the old head's `since`](bugs/a-remade-journal-honoured-an-old-since.md)
- [A standby's `init` was refused after a move that had passed](bugs/a-standby-could-not-follow-a-move.md)
- [A standby cancels an order that was sent again with a new token](bugs/a-standby-goes-by-an-orders-old-token.md)
- [A library called a `whole` batch refused after a lost reply](bugs/a-whole-batch-is-refused-after-a-lost-reply.md)
- [`init --after` followed the head before last, and an id was paid again](bugs/init-followed-the-head-before-last.md)
- [New money at an earlier head's former address was never credited](bugs/new-money-at-an-old-former-address.md)
- [A probe that hangs holds up the next](bugs/probes-go-one-at-a-time.md)
- [A pair with a slow leader saves nothing for minutes](bugs/a-slow-leader-of-a-pair.md)
- [A watchtower took a damaged slot for a torn one](bugs/a-damaged-vault-passed-for-a-torn-one.md)
- [A failed id reads `stopped` after a head in which no wallet ran](bugs/a-failed-id-is-stopped-after-an-idle-head.md)
- [A fee key bid too little, and `rekey` took none](bugs/a-fee-key-bid-too-little.md)
- [A follower copied records that did not decode](bugs/a-follower-copied-undecodable-records.md)
- [A member set a statement's balances by saying that its history starts late](bugs/a-late-start-gave-a-member-a-say.md)
- [A leader's term was signed by its old key](bugs/a-leaders-term-was-signed-by-its-old-key.md)
- [`withdraw` showed a like withdrawal's number](bugs/a-like-withdrawals-number-was-shown.md)
- [A limited token was told to run `pay --id` again](bugs/a-limited-token-was-told-to-run-again.md)
- [A mate's tip was not bounded](bugs/a-mates-tip-was-not-bounded.md)
- [A move misses a reader that the book cannot note](bugs/a-move-misses-a-late-reader.md)
- [A move left a replaced key good on the main ledger](bugs/a-move-revoked-no-key.md)
- [A group's node with no mate closed on an old snapshot](bugs/a-node-with-no-mate-took-a-plain-order.md)
- [A node without the new keys approved them](bugs/a-node-without-new-keys-approved-them.md)
- [A page dropped its warnings once a close began](bugs/a-page-dropped-its-doubts-in-a-close.md)
- [A quick candidate gave up on a slow voter](bugs/a-quick-candidate-gave-up-on-a-slow-voter.md)
- [A restarted wallet listed nothing to claim](bugs/a-restarted-wallet-listed-nothing-to-claim.md)
- [A true settlement let a member end a statement anywhere](bugs/a-settlement-vouched-for-any-end.md)
- [An old input was called missing while its spender was being looked for](bugs/a-spent-input-was-called-missing.md)
- [A standby kept orders pending for as long as it stood by](bugs/a-standby-kept-orders-for-ever.md)
- [A standby cancelled an order that its partner had with a new token](bugs/a-standby-went-by-an-old-token.md)
- [A starting standby passed over its partner's ids](bugs/a-starting-standby-passed-over-its-partners-ids.md)
- [A statement showed a payment that was never saved](bugs/a-statement-showed-a-hidden-round.md)
- [A statement took an archive's later manifest on its word](bugs/a-statement-took-an-archives-manifest.md)
- [An order from after the settlement said that it waited for its turn](bugs/a-stranded-order-said-that-it-waited.md)
- [A stuck relay cost others their connections to the ledger](bugs/a-stuck-relay-cost-others-their-connections.md)
- [A webhook that gets `all_assets` at the upgrade skips what it had passed](bugs/a-webhook-widened-at-the-upgrade-skips-assets.md)
- [An open head's archive ends where the member says](bugs/an-archive-ends-where-a-member-says.md)
- [An edited time verified in a statement from snapshot 0](bugs/an-edited-time-verified-from-snapshot-0.md)
- [An honest member was named for a moment as a stall ended](bugs/an-honest-seal-aged-through-a-stall.md)
- [`--own-member` waived more proofs than the promises allow](bugs/an-own-members-word-was-proof.md)
- [`deliver` waited up to 10 s at a frozen node](bugs/deliver-waited-long-at-a-frozen-node.md)
- [Five more ways to split a whole batch](bugs/five-more-ways-to-split-a-batch.md)
- [Former keys could write into an archive](bugs/former-keys-wrote-into-an-archive.md)
- [Four slips past a move's new rules](bugs/four-slips-past-a-moves-new-rules.md)
- [A node that waited for its disk gave no status, and took no order](bugs/no-status-while-a-start-waits.md)
- [Pages gave figures and advice that the node had no ground for](bugs/pages-gave-figures-with-no-snapshot.md)
- [Probes went one at a time](bugs/probes-went-one-at-a-time.md)
- [`send` never finished a change of key after a settlement](bugs/send-failed-after-a-settlement.md)
- [The checker hung after a failure](bugs/the-checker-hung-after-a-failure.md)
- [A stored checkpoint that no header names](bugs/a-stored-checkpoint-that-no-header-names.md)
- [The checker knew no bell](bugs/the-checker-knew-no-bell.md)
- [Tries may have fed a gateway's overload](bugs/tries-fed-a-gateways-overload.md)
- [What longer sweeps of the wallets found](bugs/what-longer-sweeps-of-wallets-found.md)
- [A begun batch lost its claim on money](bugs/a-begun-batch-lost-its-rank.md)
- [`rekey --book` believed any record](bugs/a-change-of-book-believed-any-record.md)
- [A command believed a book that it did not list](bugs/a-command-believed-a-book-that-it-did-not-list.md)
- [A conflict confirmed a thief's copy](bugs/a-conflict-confirmed-a-thiefs-copy.md)
- [A cursor skipped the ids that the other wallet had failed](bugs/a-cursor-skipped-the-other-wallets-failures.md)
- [A move trusted a key that was replaced after the old head had stopped](bugs/a-key-that-was-replaced-after-the-end.md)
- [Replacing a pair's own token cancelled a customer's orders](bugs/a-new-partner-token-cancelled-customers-orders.md)
- [A refusal overtook a `whole` batch's first try](bugs/a-refusal-overtook-a-whole-batchs-first-try.md)
- [An id that a settlement has failed is pending at a command](bugs/a-settled-id-is-pending-at-a-command.md)
- [A standby trusted a token that its partner had dropped](bugs/a-standby-trusts-its-partners-old-token.md)
- [A thief's memo won by being adopted first](bugs/a-thiefs-memo-won-by-being-adopted-first.md)
- [A thief's payment in a joined book stops an id](bugs/a-thiefs-payment-in-a-joined-book-stops-an-id.md)
- [A wallet stayed at a member that refused with `amending`](bugs/a-wallet-stayed-at-an-amending-member.md)
- [An account with no key holds up the adoption of all old ids](bugs/an-account-with-no-key-holds-up-the-adoption.md)
- [An early link outlasted a joined book's gap](bugs/an-early-link-outlasted-a-joined-books-gap.md)
- [An expired order waited for its batch](bugs/an-expired-order-waited-for-its-batch.md)
- [A wallet said that an honest member had sent something false](bugs/an-honest-member-was-called-false.md)
- [An old record hid a book from a standby](bugs/an-old-record-hid-a-book-from-a-standby.md)
- [An older journal vouches for the readers of a later head](bugs/an-older-journal-vouches-for-a-later-head.md)
- [An upgraded journal kept an heir to itself](bugs/an-upgraded-journal-kept-an-heir-to-itself.md)
- [Disowning made an ended id payable](bugs/disowning-made-an-ended-id-payable.md)
- [Three kinds of order get no final status](bugs/orders-that-cannot-end.md)
- [A thief's copy from a closed book's account read `saved`](bugs/a-copy-from-a-closed-books-account-read-saved.md)
- [A failure that a look was told needed a date again](bugs/a-failure-that-a-look-was-told-needed-a-date-again.md)
- [A fast clock stopped all changes of customers' tokens](bugs/a-fast-clock-stopped-changes-of-tokens.md)
- [A webhook kept posting what it no longer asked for](bugs/a-narrowed-webhook-stayed-stuck.md)
- [A record's rivals doubled at each start](bugs/a-records-rivals-doubled-at-each-start.md)
- [A slow receiver never got past a full batch](bugs/a-slow-receiver-never-got-past-a-full-batch.md)
- [A standby waited for a partner that lacked a key](bugs/a-standby-waited-for-a-partner-with-no-key.md)
- [A thief's adoption ended an old journal's earmark](bugs/a-thiefs-adoption-ended-an-old-journals-earmark.md)
- [A widened cursor skipped the gap of a move](bugs/a-widened-cursor-skipped-the-gap-of-a-move.md)
- [An adopted book that grew lost its place](bugs/an-adopted-book-that-grew-lost-its-place.md)
- [Two things never passed between partners over a slow link](bugs/partners-over-a-slow-link.md)
- [A former key's thief bars a new wallet, and blocks its move](bugs/a-former-keys-thief-blocks-a-move.md)
- [A new key before the wallet's first start stops a moved account's feed](bugs/a-new-key-stops-a-moved-accounts-feed.md)
- [After a move, an emptied sub-account's feed has no gap](bugs/an-emptied-sub-accounts-feed-has-no-gap.md)
- [An account that could not be bound pays an old id again](bugs/an-unbound-account-pays-an-old-id-again.md)
- [A paid id reads `cancelled` after two books are joined](bugs/a-paid-id-reads-cancelled-after-a-join.md)
- [Endings that a wallet could have written](bugs/endings-that-a-wallet-could-have-written.md)
- [A saved transfer's resend waited for a round](bugs/a-resend-waited-for-a-round.md)
- [Two seeds of the heads, each at a node's start](bugs/two-seeds-at-a-start.md)

### Deposits and withdrawals

- [What a member took on trust from the ledger: its pace, its count of withdrawals, and nothing about the time](bugs/the-ledgers-time-and-withdrawals.md)
- [Deposits at once, and deposits without a proof](bugs/deposits-at-once-and-without-proof.md)
- [A prepared deposit was sent although a former address had used its id](bugs/prepared-deposit-and-a-former-address.md)
- [One deposit id, offered from two journals at once, deposited twice](bugs/one-deposit-id-from-two-journals.md)
- [A prepared deposit was made beside another with its id](bugs/prepared-deposit-made-twice.md)
- [A run that followed a former address's deposit was blind to its own address](bugs/a-followed-deposit-hid-the-own-address.md)
- [`deposit --id` paid twice if its journal was lost](bugs/deposit-id-with-a-lost-journal.md)
- [A run that lost an id's race said "deposit again"](bugs/a-lost-race-said-deposit-again.md)
- [A withdrawal to the stolen key](bugs/withdrawals-to-a-replaced-owner.md)
- [`deposit` believed a false "refunded"](bugs/false-refund-of-a-deposit.md)
- [`deposit` paid any fee to take a deposit back](bugs/refund-at-any-fee.md)
- [`claim` called a payout final that was not](bugs/claim-final-too-early.md)
- [Readers of a deposit used up a node's open files](bugs/deposit-polls-used-up-files.md)
- [Dust hid every later refund from the nodes](bugs/dust-hides-refunds.md)
- [Withdrawals that stayed open](bugs/following-a-withdrawal.md)
- [A withdrawal stopped being final when it was spent](bugs/spent-withdrawal-not-final.md)
- [Dead approvals kept deposits out of an idle head](bugs/dead-approvals.md)
- [A deposit was prepared from another head's address](bugs/deposit-prepared-for-another-head.md)
- [A withdrawal was final with no number](bugs/a-withdrawals-number-at-an-unlisted-address.md)
- [Final withdrawals and refunded deposits were shown as under way](bugs/money-shown-as-under-way.md)
- [Rounds went by a height of the ledger that had long passed](bugs/an-old-height-decided.md)
- [An unpaid list keeps later withdrawals from `final`](bugs/an-unpaid-list-hides-later-payouts.md)
- [A second `claim --lists` ended before the payout was final](bugs/claimed-lists-were-not-final.md)
- [`deposit` waited at a cut-off node](bugs/a-deposit-waited-at-a-cut-off-node.md)
- [A member called a withdrawal final](bugs/a-member-called-a-withdrawal-final.md)
- [A withdrawal of another chain read `final`](bugs/a-withdrawal-of-another-chain-read-final.md)
- [An unpaid list kept later withdrawals from `final`](bugs/an-unpaid-list-kept-later-withdrawals-from-final.md)
- [`claim --lists` succeeded with lists unpaid](bugs/claim-left-lists-unpaid.md)
- [`deposit` followed a rival into another head](bugs/a-deposit-followed-a-rival-into-another-head.md)
- [A false snapshot number made a withdrawal final](bugs/a-false-snapshot-made-a-withdrawal-final.md)
- [A stranger swapped a deposit's id in a rollback](bugs/a-stranger-swapped-a-deposits-id.md)
- [A limited token's withdrawal waited for another's list](bugs/a-withdrawal-waited-for-anothers-list.md)
- [`claim --data` dropped a sound checkpoint](bugs/claim-dropped-a-sound-checkpoint.md)
- [A stranger gave a deposit an id in a rollback](bugs/a-stranger-gave-a-deposit-an-id.md)
- [One customer's withdrawals held up everyone's](bugs/one-customers-withdrawals-held-up-all.md)

### Commands, clients and statements

- [Payment files: shapes, not spellings](bugs/shapes-not-spellings-in-payment-files.md)
- [No command replaces a file that it did not write](bugs/no-command-replaces-anothers-file.md)
- [A member's word on the time binds no later seal](bugs/clock-word-binds-no-later-seal.md)
- [Statements overlapped after two pauses of the ledger](bugs/two-pauses-overlap-statements.md)
- [Records that are never short in silence](bugs/whole-records.md)
- [A guess about the clocks moved a period's end](bugs/a-guess-moved-a-periods-end.md)
- [A password in a URL was shown](bugs/a-password-in-a-url.md)
- [Statements overlapped after a stall](bugs/stalls-and-leaps.md)
- [`1,500` still paid the wrong sum](bugs/an-amount-split-into-other-cells.md)
- [A node that was not upgraded yet skipped payments, given a new cursor](bugs/old-nodes-skipped-with-new-cursors.md)
- [A statement by time came out short](bugs/the-end-of-a-period.md)
- [One call of `submit` was refused, and paid](bugs/submit-refused-by-the-second-url.md)
- [Clients stayed with a node that was cut off](bugs/clients-stayed-at-a-cut-off-node.md)
- [A saved transfer was called expired by the next head](bugs/kept-transfer-rejected-in-the-next-head.md)
- [An ended head's cursor skipped payments in the next](bugs/old-heads-cursor-skipped-payments.md)
- [Doubtful lines that were paid or dropped](bugs/more-doubtful-lines.md)
- [`pay` took another head's answer for its own](bugs/pay-believed-another-head.md)
- [`deliver` took up to 50 s with a time-out of 2](bugs/deliver-overran-its-time.md)
- [Edited statements passed `--verify`](bugs/edited-statements-verified.md)
- [The clients resent after `history_gone`, and never asked the node that knew](bugs/clients-missed-history-gone.md)
- [`pay` outwaited its time-out on one dead connection](bugs/pay-waited-on-a-dead-connection.md)
- [A damaged reply made `deliver` raise or hang](bugs/damaged-replies-made-deliver-raise.md)
- [References became dates in a spreadsheet](bugs/references-that-look-like-values.md)
- [`--resume` made a new payment when it found none to resume](bugs/resume-made-a-new-payment.md)
- [A file's check passed over ids that were used alone](bugs/rows-that-were-paid-alone.md)
- [Commands exited 0 when their result was lost](bugs/lost-result-exits-0.md)
- [`--timeout` did not cover a command's first request](bugs/a-commands-first-request.md)
- [A resent batch never got past its rate limit](bugs/resent-batches-and-rate-limits.md)
- [A closed pipe made a payment twice](bugs/a-closed-pipe-ended-a-payment.md)
- [A false list had a plain transfer spend another address's money](bugs/a-false-list-under-a-plain-transfer.md)
- [A false rejection made one `pay` pay ten times](bugs/a-false-rejection-paid-again.md)
- [A forked Python worker read another's reply](bugs/a-fork-shared-connections.md)
- [With no manifest, the member chose the decimals](bugs/a-member-chose-the-head.md)
- [A receipt showed a release as a payment](bugs/a-receipt-showed-a-release-as-a-payment.md)
- [Statements and archives took a member's word](bugs/a-settlement-on-a-members-word.md)
- [Smaller slips of the clients and commands](bugs/clients-said-what-they-did-not-know.md)
- [Clients and wallets stayed at a bad node or connection](bugs/clients-stayed-at-a-bad-node.md)
- [Doubtful rows of a payment file were paid](bugs/doubtful-rows-were-paid.md)
- [camt.053 gave a line two names, and two statements one](bugs/names-in-camt-053.md)
- [A statement took its payment ids from another head](bugs/payment-ids-from-another-head.md)
- [Statements lacked the payout, so a moved balance counted twice](bugs/statements-lacked-the-payout.md)
- [A change of a customer's token was sent twice](bugs/a-change-of-token-was-sent-twice.md)
- [A node's last balance lacked returned offers](bugs/a-nodes-last-balance-lacked-returned-offers.md)
- [A payout was dated by the last snapshot](bugs/a-payout-was-dated-by-the-last-snapshot.md)
- [A cut-off node that was quick hid a sound one that was slow](bugs/a-quick-cut-off-node-hid-a-slow-one.md)
- [A withdrawal's line named the wrong payee](bugs/a-withdrawals-line-named-the-wrong-payee.md)
- [An edited line verified](bugs/an-edited-line-verified.md)
- [An outside owner read "paid out" too soon](bugs/an-outside-owner-read-paid-out-too-soon.md)
- [An unreadable payment record was passed over](bugs/an-unreadable-payment-record-was-passed-over.md)
- [Commands went by a manifest that was only announced](bugs/commands-went-by-an-announced-manifest.md)
- [One member could end a statement's period](bugs/one-member-ended-a-period.md)
- [A move forgets a second owner's older balances](bugs/a-move-forgets-a-second-owners-older-balances.md)
- [A sub-account's balance lacked what the settlement gave back](bugs/a-balance-lacked-returned-offers.md)
- [Another member's data folder could forge a move's balances](bugs/a-data-folder-forged-a-moves-balances.md)
- [Commands that had a ledger believed replaced head keys](bugs/commands-believed-replaced-head-keys.md)
- [A dated statement at a leaver says to try again for ever](bugs/a-leavers-dated-statement-says-try-again.md)
- [`archive save --follow` never ended at a firm that had left](bugs/a-leavers-followed-archive-never-ended.md)
- [A ledger outage ended `archive save --follow`](bugs/a-ledger-outage-ended-a-following-archive.md)
- [A firm that left as another joined gave no archive or receipts](bugs/a-replaced-firm-has-no-archive-or-receipts.md)
- [An archive alone hid an unfinished move](bugs/an-archive-hid-an-unfinished-move.md)
- [Any true certificate passed as an archive's settlement](bugs/an-archives-false-settlement.md)
- [An archive's unproven manifest set the decimals](bugs/an-archives-unproven-manifest-set-decimals.md)
- [A statement that nobody signed was valid](bugs/a-statement-that-nobody-signed-was-valid.md)
- [Former keys could cut a dated statement short](bugs/former-keys-cut-a-dated-statement-short.md)
- [The libraries dropped a report's `other_payments`](bugs/the-libraries-dropped-other-payments.md)
- [The libraries believed the member](bugs/the-libraries-believed-the-member.md)
- [The libraries said less than they knew](bugs/the-libraries-said-less-than-they-knew.md)
- [`archive save --follow` ended as the head settled](bugs/a-follower-died-as-the-head-settled.md)
- [A leaver said to ask again for its archive, for ever](bugs/a-leaver-said-to-ask-again-for-its-archive.md)
- [A restored leaver called a short archive whole](bugs/a-restored-leaver-called-its-archive-whole.md)
- [A withdrawal that waited for a place blamed the head](bugs/a-waiting-withdrawal-blamed-the-head.md)
- [Another firm's archive could date the payout of an agreed end](bugs/an-archive-could-date-a-payout.md)

### Status, limits and connections

- [Only the first address of a peer's name was dialled](bugs/only-a-names-first-address.md)
- [A limited token learned of others' entries, and spent where it was not listed](bugs/limited-token-saw-and-spent-others-entries.md)
- [An intermediate certificate expired with no warning](bugs/intermediate-certificate-expired-unwarned.md)
- [Room for handshakes](bugs/room-for-handshakes.md)
- [The status miscounted missing snapshots](bugs/missing-snapshots-miscounted.md)
- [Empty frames starved a node's other clients](bugs/idle-frames-starved-a-node.md)
- [Memory grew with skipped transfers](bugs/memory-of-skipped-transfers.md)
- [A few status requests froze a node whose mount hung](bugs/status-froze-on-a-hung-mount.md)
- [One old connection hid that no new one could be made](bugs/old-connection-hides-no-new-ones.md)
- [The page called a leaderless group "Recovering", and a head with a countdown "Saving"](bugs/pages-said-more-than-was-known.md)
- [With `keep_days`, a filling disk raised no alert](bugs/age-limit-hid-a-filling-disk.md)
- [A node that was cut from its mates failed reads late, and blamed the other members](bugs/cut-off-node-blamed-its-peers.md)
- [Every offer failed, and nothing said so](bugs/failed-offers-unreported.md)
- [Pings filled a node's memory](bugs/websocket-pings-filled-memory.md)
- [Each reload gave a token another rate limit](bugs/reload-multiplied-rate-limits.md)
- [Reads at an idle group waited for a timer](bugs/reads-at-an-idle-group.md)
- [A SIGHUP just after a start ended a service](bugs/hangup-during-a-start.md)
- [A slow object store hid a filling disk](bugs/slow-store-hid-a-filling-disk.md)
- [Slack showed though only the leader could reach a peer](bugs/slack-with-no-path-to-a-peer.md)
- [The status showed whole history that the node could not reach](bugs/status-hid-parts-out-of-reach.md)
- [The overview called a saving group stopped](bugs/overview-believed-a-cut-off-node.md)
- [Slack showed while the followers could not reach each other](bugs/slack-with-a-link-missing.md)
- [A settled node named an amount that was never paid](bugs/settled-node-showed-unpaid-amount.md)
- [A node that started with no ledger said false things](bugs/status-with-no-ledger.md)
- [An idle head noticed silence after 24 s](bugs/idle-silence-noticed-late.md)
- [A node with `sync_delay_file` met its own lock](bugs/a-node-met-its-own-lock.md)
- [A peer's ignored messages took 1.7 GiB](bugs/ignored-messages-take-memory.md)
- [A peer withheld checkpoints and deposits, and was never named](bugs/withheld-proposal-names-nobody.md)
- [Some routes took unknown query parameters](bugs/stray-query-parameters.md)
- [A frozen leader was shown beside its successor](bugs/two-leaders-in-a-status.md)
- [A stall named nobody](bugs/useless-hold-names-nobody.md)
- [A gateway's key in a URL's path was shown](bugs/a-key-in-a-urls-path.md)
- [An order whose reply was late was sent twice](bugs/a-late-order-was-sent-twice.md)
- [One read that needed no peer closed an idle head](bugs/a-saved-balance-closed-the-head.md)
- [A look-up by tag held the ledger's lock](bugs/a-tag-held-the-ledgers-lock.md)
- [Back undid "Forget token"](bugs/back-undid-forget-token.md)
- [The page's big figures counted only the coin](bugs/big-figures-counted-only-the-coin.md)
- [Listing an owner's offers stalled the head](bugs/listing-an-owners-offers-stalled-the-head.md)
- [The pages hid a stale close](bugs/pages-hid-a-stale-close.md)
- [The pages of leavers and joiners were false](bugs/pages-of-leavers-and-joiners.md)
- [Resends of pending transfers locked others out](bugs/resends-took-every-seat.md)
- [Reading the supply kept offers out of the ledger](bugs/the-supply-kept-offers-out.md)
- [Some troubles were easy to miss, and the overview could not read 0.7.0](bugs/troubles-that-were-easy-to-miss.md)
- [One head's waiting `Amend`s froze the ledger](bugs/waiting-amends-froze-the-ledger.md)
- [A restarted node was once gone](bugs/a-restarted-node-was-once-gone.md)
- [Three of the ledger's reads walked its state](bugs/ledger-reads-walked-the-state.md)
- [The ledger never read its old records](bugs/the-ledger-never-read-its-old-records.md)
- [Listing returned offers called the ledger with no turn](bugs/returned-offers-flooded-the-ledger.md)

### Tests and docs that were wrong

- [Allowances that hid faults](bugs/allowances-that-hid-faults.md)
- [An ending that may not be the first](bugs/an-ending-that-may-not-be-the-first.md)
- [The docs contradicted each other in eight places](bugs/docs-contradicted-each-other.md)
- [The simulator's operator refuelled only once](bugs/the-simulators-operator-refuelled-only-once.md)
- [Overloaded groups that failed two checks](bugs/overloaded-groups.md)
- [Three checks excused `unknown` after `pending` too readily](bugs/checks-of-unknown-after-pending.md)
- [The simulator's operator missed two refuellings](bugs/the-simulators-operator-missed-two-refuellings.md)
- [The audit let a rival pair go with no winner](bugs/rivals-with-no-winner.md)
- [Two browser tests failed now and then](bugs/two-browser-tests-that-failed-now-and-then.md)
- [A group's test needed a quick restart](bugs/a-group-test-needed-a-quick-restart.md)
- [Bugs where the fixes for 0.9.0 met](bugs/where-the-fixes-met.md)
- [The checker had no ledger for its twin's clients](bugs/the-checker-had-no-ledger-for-its-twin.md)
- [Two checks excused too much](bugs/two-checks-excused-too-much.md)
- [The checker could not upgrade from 0.8.0](bugs/the-checker-could-not-upgrade-from-0-8.md)
- [A wallet called an honest member a liar at a turn](bugs/held-by-the-next-members.md)
- [A node died of SIGPIPE in its switch](bugs/sigpipe-in-the-switch.md)
- [A node that was left out called old news current](bugs/a-left-out-node-called-old-news-current.md)
- [A look with no date was told a failure that was not kept](bugs/an-undated-look-kept-no-failure.md)
- [A settlement made a command believe a book that it did not list](bugs/a-settled-head-lifted-a-bar.md)
- [An id that was called `stopped` was paid](bugs/a-stop-that-no-link-shows.md)
- [A test's pause never ended](bugs/a-pause-that-never-ended.md)

### Fixes for 0.11.0

- [A book got a second date](bugs/a-book-got-a-second-date.md)
- [A changed file paid an id again](bugs/a-changed-file-paid-an-id-again.md)
- [A node that dripped its reply kept a call from the other nodes](bugs/a-dripping-node-held-a-call.md)
- [The orders of a token that the wallet refused were paid](bugs/a-dropped-tokens-orders-were-paid.md)
- [A failed id was pending in the next head](bugs/a-failed-id-was-pending-in-the-next-head.md)
- [A final balance came from two lives](bugs/a-final-balance-from-two-lives.md)
- [An id that a settlement had freed had two dates](bugs/a-freed-id-had-two-dates.md)
- [A full wallet refused to take a token away](bugs/a-full-wallet-refused-a-revocation.md)
- [A judge wanted an erased deposit refunded](bugs/a-judge-wanted-an-erased-deposit-refunded.md)
- [A left-out firm with no node could make no journal](bugs/a-left-out-firm-could-make-no-journal.md)
- [A liar's list stood for an honest node's](bugs/a-liars-list-stood-for-an-honest-nodes.md)
- [A long list of entries was thrown away, again and again](bugs/a-long-listing-was-thrown-away.md)
- [A round of over 2 s left a group with no leader for good](bugs/a-long-round-left-a-group-leaderless.md)
- [A lying second opinion stopped a whole wallet](bugs/a-lying-second-opinion-stopped-a-wallet.md)
- [After 89 amendments, commands could not read a manifest or an exit kit](bugs/a-manifest-outgrew-its-reply.md)
- [A lying member hung a client, or filled its memory](bugs/a-member-hung-or-filled-a-client.md)
- [A member that had to fetch one large round never caught up](bugs/a-packed-round-stopped-the-head.md)
- [A part's name set the limit of its own reply](bugs/a-parts-name-set-the-limit-of-its-reply.md)
- [A payee that had left proved too much](bugs/a-payee-that-left-proved-too-much.md)
- [A statement's payout lacked the open offers](bugs/a-payout-without-its-open-offers.md)
- [A rate limit held a wallet at one member](bugs/a-rate-limit-held-a-wallet-at-one-member.md)
- [Resends of a rejected backlog were refused for ever](bugs/a-rejected-backlog-was-refused-for-ever.md)
- [A `last_saved` balance showed money that the address never had](bugs/a-saved-balance-of-a-replaced-round.md)
- [A stay ended a node whose files had a mistake](bugs/a-stay-ended-a-node-over-a-typo.md)
- [A stray name in the object store replaced the true checkpoint](bugs/a-stray-checkpoint-replaced-the-true-one.md)
- [A node adopted another bucket on the strength of its own upload](bugs/a-stray-upload-adopted-a-bucket.md)
- [A leader that had just woken refused a plain close](bugs/a-woken-leader-refused-a-close.md)
- [An account left its ids behind](bugs/an-account-left-its-ids-behind.md)
- [An approval overtook itself](bugs/an-approval-overtook-itself.md)
- [A left-out firm's archive paid the stayers out](bugs/an-archive-paid-the-stayers-out.md)
- [A gift that a rollback erased cost `exit` its last fee](bugs/an-erased-gift-cost-exit-its-last-fee.md)
- [`pay_all` raised `busy` for orders that it had paid](bugs/busy-for-orders-that-were-paid.md)
- [Clients threw the same work away for ever](bugs/clients-threw-work-away.md)
- [Clients trusted too little proof](bugs/clients-trusted-too-little-proof.md)
- [Endings came before each other in a circle](bugs/endings-in-a-circle.md)
- [`exit` spent its dispute fuel on refunds](bugs/exit-spent-its-dispute-fuel-on-refunds.md)
- [`ledger pay` emptied a fuel key before the settlement was final](bugs/fuel-left-before-the-settlement-was-final.md)
- [Half of what a left-out node logged said that the head had ended](bugs/half-a-record-said-that-the-head-had-ended.md)
- [Half an emoji stopped `payAll` for good](bugs/half-an-emoji-stopped-a-payroll.md)
- [Honest messages were refused, and nothing said so](bugs/honest-messages-were-refused.md)
- [One offer and a rollback kept the ledger from starting](bugs/one-offer-kept-the-ledger-from-starting.md)
- [One refused link jammed a wallet for good](bugs/one-refused-link-jammed-a-wallet.md)
- [One refused object stopped a store's checks, uploads or restore](bugs/one-refused-object-stopped-the-rest.md)
- [Orders came before the ledger's first word](bugs/orders-before-the-ledgers-first-word.md)
- [Payrolls in a stall took 200 times their size](bugs/payrolls-in-a-stall-took-gigabytes.md)
- [Transfers that stayed `pending` for ever after a stay](bugs/pending-for-ever-after-a-stay.md)
- [One token's readers of a feed took gigabytes](bugs/readers-at-once-took-gigabytes.md)
- [Former head keys forged receipts under the newest manifest](bugs/receipts-forged-by-former-keys.md)
- [Resends timed out behind each other](bugs/resends-timed-out-behind-each-other.md)
- [Tests that failed now and then](bugs/tests-that-failed-now-and-then.md)
- [The last release could not stage this one, and one of its folders did not open](bugs/the-last-release-could-not-stage-this-one.md)
- [The last release emptied a new journal](bugs/the-last-release-emptied-a-new-journal.md)
- [The reserve ignored the ledger's least fee](bugs/the-reserve-ignored-the-least-fee.md)
- [The usual start forgot what its folder knew](bugs/the-usual-start-forgot-what-the-folder-knew.md)
- [Rust's WebSocket checked no heights](bugs/the-websocket-checked-no-heights.md)
- [Those who stayed could burn a leaver's fuel](bugs/those-who-stayed-burnt-a-leavers-fuel.md)
- [Two promises that a stay breaks](bugs/two-promises-that-a-stay-breaks.md)
- [A coin at a tag's address paid an id again](bugs/a-coin-at-a-tags-address-paid-an-id-again.md)
- [A dropped joiner's guards paid any fee](bugs/a-dropped-joiners-guards-paid-any-fee.md)
- [A firm that returned made no reserve](bugs/a-firm-that-returned-made-no-reserve.md)
- [Refunds to a stranger's account drained a node's fuel](bugs/refunds-to-a-strangers-account-drained-fuel.md)
- [A book was taken for one that never had the account](bugs/a-book-was-taken-for-one-that-never-had-the-account.md)
- [A member's word stood in for a book's date](bugs/a-members-word-stood-in-for-a-date.md)
- [An init that failed early left no trace](bugs/an-init-that-failed-early-left-no-trace.md)
- [An old head advised a new id for an order of the next one](bugs/an-old-head-advised-a-new-id-for-the-next-ones-order.md)
- [A list lost its member](bugs/a-list-lost-its-member.md)
- [One token's resends shut out another's](bugs/one-tokens-resends-shut-out-anothers.md)
- [The driver reported breaches that it had only failed to read](bugs/the-driver-reported-what-it-had-not-read.md)
- [One command hid a book from `wallet init` for good](bugs/a-command-hid-the-book-from-init.md)
- [A configured wallet refused refunds](bugs/a-configured-wallet-refused-refunds.md)
- [A crash kept the orders of a token that was refused](bugs/a-crash-kept-a-refused-tokens-orders.md)
- [A failed postponement bound the group](bugs/a-failed-postponement-bound-the-group.md)
- [A fast clock locked lapsed reservations](bugs/a-fast-clock-locked-lapsed-reservations.md)
- [A group's recipe spread the funds key](bugs/a-groups-recipe-spread-the-funds-key.md)
- [A member's word showed that a service had begun a book](bugs/a-members-word-began-a-book.md)
- [A new account got the address of a dropped one](bugs/a-new-account-got-a-dropped-ones-address.md)
- [A member's rate limit counted as silence](bugs/a-rate-limit-counted-as-silence.md)
- [A reload kept the paths of its start, and reported success](bugs/a-reload-kept-the-paths-of-its-start.md)
- [A reply with no end slowed a webhook](bugs/a-reply-with-no-end-slowed-a-webhook.md)
- [A standby called an order a mistake that its partner had taken](bugs/a-standby-called-a-taken-order-a-mistake.md)
- [A theft from a wallet's account raised no alert](bugs/a-theft-raised-no-alert.md)
- [A TLS key could be open to all](bugs/a-tls-key-could-be-open-to-all.md)
- [A wallet showed 0 for money that it did not know](bugs/a-wallet-showed-0-for-unknown-money.md)
- [A watchtower dropped `--ledger` beside its file](bugs/a-watchtower-dropped-its-ledger-option.md)
- [A watchtower's fuel could be paid away](bugs/a-watchtowers-fuel-could-be-paid-away.md)
- [An account was first used while it moved to another book](bugs/an-account-was-used-while-it-moved.md)
- [An exit and a fee with no limit](bugs/an-exit-and-a-fee-with-no-limit.md)
- [An `init` that lacked a key left no trace](bugs/an-init-with-no-key-left-no-trace.md)
- [An order outlived its caller](bugs/an-order-outlived-its-caller.md)
- [Another ledger's mark paid an id again](bugs/another-ledgers-mark.md)
- [`configure` changed who could read a file](bugs/configure-changed-who-could-read-a-file.md)
- [`configure` made a moved part again](bugs/configure-made-a-moved-part-again.md)
- [`configure` undid an operator's edits](bugs/configure-undid-an-operators-edits.md)
- [`configure` widened a private address](bugs/configure-widened-a-private-address.md)
- [`configure`'s certificates had one subject](bugs/configures-certificates-had-one-subject.md)
- [Eight bytes chose the commands' manifest](bugs/eight-bytes-chose-the-commands-manifest.md)
- [Members signed on a ledger that could not protect them](bugs/members-signed-on-an-old-ledger.md)
- [The watchtower's unit ignored its file](bugs/the-watchtowers-unit-ignored-its-file.md)
- [Versions were erased with no grace](bugs/versions-were-erased-with-no-grace.md)
- [A pledge locked the fuel of a firm that was never let in](bugs/a-pledge-locked-a-rejected-firms-fuel.md)
- [A refund's fee had no limit](bugs/a-refunds-fee-had-no-limit.md)
- [A group's cut-off node held up an account's orders](bugs/a-cut-off-node-held-up-an-accounts-orders.md)
- [Tests would have passed an audit that was not made](bugs/tests-passed-an-audit-that-was-not-made.md)

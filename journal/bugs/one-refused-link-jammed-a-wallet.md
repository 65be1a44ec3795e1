# One refused link jammed a wallet for good

**Found by** a model tester, on real processes and with no fault. A batch of 10,000 began with the capture of a released reservation. Nine minutes later 99,000 orders were pending, and the wallet had 2.4 GiB.

**Cause.** All that was signed behind the refused link failed too, and used up the token's credit, so the member read about 1,000 transfers a second. The wallet heard nothing of its next window for 3 s, dropped that, and signed another of full size. It made dead transfers faster than the member read them.

**Fix.** A transfer that is dropped or sent again counts against the window until the member has answered it, and such an answer counts as progress. Each new start halves the window, which only some did. If over 500 are unanswered after 0.3 s, the wallet opens a new stream, which discards them wherever they wait.

**Options.** Skipping dropped transfers in the wallet's own queue is not enough, as the sockets' buffers take most of a window. Counting them alone ends the jam, but leaves each bad order a wait of up to 32 s.

**Cost.** After an order is set aside, the window takes a few rounds to grow back.

**Test.** `what_was_signed_behind_a_refused_link_holds_up_nothing_for_long`, with a mutant for each rule. Only a fault script has run the service's new stream.

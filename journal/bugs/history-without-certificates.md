# A peer could strip the certificates from history

**Found by** a model tester, with a mock peer that filled in a new disk.

**How it showed.** One read of one round then built a reply of 260 MB, as a reply ends at a certificate.

**Cause.** An offer was checked by its chain of headers alone.

**Fix.** No offer may have over 160 rounds in a row with no certificate, nor may one source give more than that in offers that have none. A source that has just sent
such an offer keeps the turn. `/v1/rounds` and receipts give up on a longer run, which only 0.6.0 can have stored.

One count for all sources was rejected: a liar could use it up, and each honest offer of a few large rounds would then be refused for ever.

While there, we read that an offer always had two rounds, and two full ones of a large head pass the message limit. Only version 1 needs the second.

**Tests.** `sync::filling::certificate_tests` in `crates/head`, and `ends::a_round_that_fills_an_offer_is_sent_alone` in `crates/store`.

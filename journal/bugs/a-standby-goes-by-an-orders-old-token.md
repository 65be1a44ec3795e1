# A standby cancels an order that was sent again with a new token

**Found by** a model tester, on real processes. An order was handed over to the partner, and sent there again with a new token. Once the old token was taken out, it ended as `cancelled`. No money is lost, but the id is used up.

**Cause.** The standby's copy still names the old token. The standby cancels that, and hands its verdict over as a plain cancellation.

**Still open.** No fix was tried. The standby cannot just stop judging tokens, as it alone knows one that only its own file lists. Its cancellation must say that it comes from a token's removal, and the partner must ignore it if another token has sent the order since. The standby must then not keep the verdict for a later take-over either.

**Test.** `a_standby_cancels_no_order_that_its_partner_has_had_again_with_a_new_token`, which is expected to fail.

**Later.** [It is fixed](a-standby-went-by-an-old-token.md).

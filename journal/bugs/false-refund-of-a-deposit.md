# `deposit` believed a false "refunded"

**Found by** a model tester, with a proxy that rewrote one answer.

**How it showed.** The command forgot its id and told the user to deposit again. The lying firm got the money twice.

**Cause.** Once the ledger showed the deposit absorbed, the command took the member's stage and finality as its own.

**Fix.** Only the ledger can end a deposit as refunded or never made. From the member it takes only "credited", with a certificate that counts the deposit. A final settlement proves that with no member.

A token with `accounts` may see no certificate, so its member's word has to do. That can be early, but never makes a second deposit: the ledger has absorbed this one for good, and it is credited or refunded.

**Test.** `a_member_that_calls_a_deposit_refunded_does_not_get_it_twice`.

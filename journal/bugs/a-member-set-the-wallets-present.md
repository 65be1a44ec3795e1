# A member set a wallet's height, and made it disown its cursors

**Found by** a model tester, on real processes. A reservation for 10 blocks came to bind for a billion. A statement called the wallet's own cursor another head's, or was `caught_up` with an old balance.

**Cause.** `ledger_height` was copied from the member's status, and the member's barrier was taken for the head's end.

**Fix.** The height comes from the wallet's ledger or its own member. It is now the final height, by which orders expire, and no longer the tip. An end below what is proven saved is an error, so the next member is asked. It is not called a lie, as a stale close can lower an honest member's end. A cursor with this head's mark is never another head's. `from=now` takes the highest certified snapshot of all members, unless the own one answers.

**Cost.** `ledger_height` is null while neither answers. `from=now` waits up to 2 s for a silent member.

**Test.** `a_member_sets_neither_the_present_nor_the_height_and_disowns_no_cursor`.

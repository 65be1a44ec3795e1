# A full wallet refused to take a token away

**Found by** a model tester, on real processes. With 131,072 ids pending, `DELETE …/token` got 409, "another change of this token has come in between", though none had.

**Cause.** A change of a token is an id, and needed room like any other. The engine's `Busy` stood both for a lack of room and for a change that was overtaken.

**Fix.** A change whose request is under way needs no room. So for a change, `Busy` has only the second meaning.

**Cost.** None. Such changes end with their requests, so the connections bound them.

**Test.** `a_token_is_taken_away_however_full_the_wallet_is`.

# One place decides a close

A close cannot be taken back. It was decided in three places, from memory alone. Now `start_close` in `crates/head/src/member/closing.rs` decides every close that
a member starts by itself, from three logged facts: `Postponed`, `Vouched` and `Stall`.

| Choice | Why not the other |
|---|---|
| The log has what was *counted* of a stall, once a block | A starting height would count the time when the member was down, and it would close as it came back. |
| A gap of over two blocks and 5 s between two looks adds nothing | It treats a pause, a restart and a long election alike. A frozen process would otherwise close before it heard that it was replaced. |
| An inherited count ends when a new round is saved | The work behind it, such as a read, may have left no trace. |
| Only a start that shows a sign of loss is in doubt | If every start were, one restart would let a vanished peer block the unattended exit for ever. |
| Nothing is counted in doubt | The first version counted on, and closed at the moment when the last peer came back to vouch. |
| A postponement holds back only a stall's close | We first held back every close. Then an erased final block left the nodes `halted`, a restart forgot the halt, and they saved a payment of erased money. |

**Cost.** One small record a block in a stall, and two at a change of leader under load. A member in doubt whose peer never returns needs its operator to close.
That includes the first start after an upgrade, as an earlier release's folder cannot be told from its backup.

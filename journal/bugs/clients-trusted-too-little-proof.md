# Clients trusted too little proof

**Found by** two model testers, one on real processes and one by reading. The cases that were only read were then reproduced with scripted members.

| What happened | Cause | Fix |
|---|---|---|
| Python said `Rejected` for a saved transfer | It asked no proof for a body that its own check refused. That check also refuses a head's name on an address, which no byte shows. | It judges the bytes that were sent. |
| A `Wallet` paid another head's address | It asked the member which head this is. | Only the manifest says so. A transfer with no head is sent for the manifest's. |
| With no manifest, the member's was believed | It only had to match the 8 bytes in an address. Its author needs about 10^10 hashes for a second one. | Only a whole hash anchors trust. Those bytes can only refuse. |
| The next head proved a paid transfer `expired` | A transfer that was restored from bytes has no head, and every other head can show that it never saved it. | With no head there is no such proof. A rival's receipt still counts, as its input shows the head. |
| A transfer was proven `head_settled` on a stay's header, though the head went on | Any `settled` header counted as the end. | It is no end if the manifest has a later life. |

**Cost.** A program that relied on an address for its manifest must give the file. One that signs or restores its own transfers must call `for_head`, or an expired one stays `undecided`.

**Test.** The `members` of `vectors/lies.json`, in all three libraries. `test_a_transfer_is_judged_by_its_bytes`, and "only the manifest says which head this is".

**Left.** The commands that sign, `rekey` and `statement` still take the member's manifest by an address's 8 bytes, if they are given no file. `no_command_takes_the_members_manifest_by_an_address` is expected to fail.

# A node that does not lead calls its peers

Only a leader had links to peers. Four bugs came from that: a retired node could not be told so, slack knew nothing of the followers' paths, a follower
could not get history that its mates lacked, and the last node could not get the last rounds.

| Option | Result |
|---|---|
| The leader relays | Does nothing for three of the four, which have no leader or are about another path. |
| Followers keep links of a second kind | Three times the connections, each with pings, limits and a second connection. |
| After the settlement, any node speaks as a leader | Mends one, and two such nodes would displace each other. |
| **One short call for each question** | The handshake of term 0 existed, to try a path. |

The peer welcomes the caller with the retirements that it keeps for that member, answers at most one fetch, and does nothing else for it. It keeps six
calls for each member, for a minute at most, and their fetches count among that member's.

A follower asks peers last. It asks them for rounds only after a final `Settle`, as before that its log could get ahead of its leader's.

**Cost.** Each follower shakes hands with each peer every 8 s, and every 2 s while in doubt. It calls first the address that answered last, as the
other nodes of a group would take a call for a knock. The link protocol went to version 4.

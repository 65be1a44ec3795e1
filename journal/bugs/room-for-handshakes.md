# Room for handshakes

The peer port and the group port each had 64 slots for handshakes, and stopped accepting while those were taken. The code's comment
said that strangers "delay only inbound links, and this member dials too". That was the wrong guess: every dial is inbound at the other end.
64 silent connections at each member's port, renewed every 10 s, keep a restarted member from all of its peers until the head closes.

| Option | Why not, or why |
|---|---|
| More slots, or a shorter time limit | Raises the price from 6 connections a second to a few hundred. |
| Evict the oldest after a grace of 250 ms, as the client API does | The accept loop waits for the grace, so a peer queues behind strangers in the kernel's backlog, or finds it full. The watchtower's port did this: 256 slots drain about 1,000 connections a second, from a backlog of 8,192. |
| Evict the oldest at once | Never blocks. But a crowd that opens a room's worth within one handshake still pushes a peer out. |
| Accept only listed addresses | A member behind NAT calls from another address than it listens on. |
| **Evict at once, from the address that holds the most, with a second room for expected addresses** | Chosen. |

These were reasoned, not measured. An address is expected if the settings list it, or if a party has proven itself from it. Only a
party's last 8 count, so 15 peers have at most 120 of them in a room of 256, and a lying member cannot displace an address with one handshake.

What is left is a party that calls from an address that is not yet known, against a crowd on 256 networks or more. Peers also dial
each other, so both would have to be in that position. A watchtower has no list, and knows its member's address from the first contact after each start.

The two ports had each their own loop for accepting and dialling, and so each had this fault. They now share one, and differ only in
their handshake, their pace, and whose turn it is to dial.

# A watchtower on a hung disk stopped taking certificates

**Found by** a model tester, on real processes.

**How it showed.** A group's watchtower's writes hung, and the group saved on. After 55 s the watchtower took nothing more. The group was then lost, a peer closed with an old kit, and a saved payment was lost.

**Cause.** A connection waited for its write with no limit, and read nothing meanwhile. So it never saw the node hang up, and kept one of the 32 places. Each node dials anew every 5 s.

**Fix.** Once a write has taken 100 ms, the connection reads on. It hands each verified certificate to the guard, and ends when the node hangs up.
Only one contact at a time goes to the disk, and the others wait without a thread, or the blocking threads would have run out next. No reply leaves before its write, as before.

**Test.** `a_watchtower_whose_disk_hangs_takes_certificates_however_often_it_is_dialled`. **Cost:** a certificate that comes during a slow write is verified twice.

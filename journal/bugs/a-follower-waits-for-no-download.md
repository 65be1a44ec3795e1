# A follower says `not_here_yet` at once for a stored transfer

**Found by** a model tester, on real processes: about one in six look-ups at a follower, with more stored history than the cache of downloads holds. None at the leader.

**Cause,** from reading the code. A follower passes the look-up on, so the download begins at another node. The server asks again only while its own node is downloading.

**Still open.** The answer is not final, and the next try gets `saved`.

| Option | Verdict |
|---|---|
| Ask again after every `not_here_yet` | A node that is filling in would hold each such look-up for seconds, and ask its peers at each try. |
| Let the leader's reply say that it is downloading | Right, but it changes the replies between nodes. Not built. |

**Test.** `known_issues::a_look_up_waits_for_a_download_at_another_node`, in `crates/server`.

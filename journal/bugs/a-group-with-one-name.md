# A wallet is slow to leave a cut-off node if its group has one DNS name

**Open. Found by** a model, reading the code.

**How it showed.** A real wallet had one name for two scripted nodes. The one with its stream said that it was cut off. The other said twenty times that it was saving, and the stream stayed. With a URL for each, it moved.

**Cause.** The wallet finds a node's mates by URL, so here it has none. Its status requests turn to the sound address by themselves, so all looks well until a payment has waited.

**Fix.** None was tried. The status and the stream should keep to one address, and a name's other addresses should count as mates.

**Test.** `a_wallet_leaves_a_cut_off_node_if_the_group_has_one_name`, expected to fail. It counts an idle wallet's status requests, and so needs no clock.

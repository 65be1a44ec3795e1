# `configure` made a moved part again

**Found by** a model tester, who gave a part's token another name and ran the first command again. It made a new `tower/` or `wallet/`, with new keys.

**Cause.** The node's `tower.token` or `wallet.token` is the only sign that a part was made. Until parts could be added, any edit of the node's file stopped the command.

**Fix.** A new watchtower is refused if the node's `[tower]` names another token.

**Left.** Nothing tells a wallet's token from any other, so a wallet is still made again, with a new account and a new `pay` token. Nothing that exists is replaced.

**Tests.** `a_watchtower_whose_token_has_another_name_is_not_made_again`, and `nor_is_such_a_wallet`, which is expected to fail.

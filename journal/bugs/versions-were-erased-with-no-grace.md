# Versions were erased with no grace

**Found by** a model reviewer, by reading. Versioning is how a firm undoes a mistake, but a mistyped `keep_days` made the node erase history for good within seconds.

**Fix.** Versions stay until their delete marker is a week old. That time is in the store's listing, so a new disk knows it too.

**Not chosen.** A grace that is a share of `keep_days` would shrink with the very mistake. A grace from an object's writing would be over for the oldest history.

**Cost.** The bucket keeps and bills a week more of hidden objects, also past `keep_days`. `s3.grace_days` shortens that. A damaged part's versions stay for good if the node restarts within the week and no limit expires them.
A thief with the access key can still erase at once, which only Object Lock prevents.

**Test.** `what_a_mistyped_limit_deletes_can_be_brought_back_for_a_week`.

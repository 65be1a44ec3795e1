# A member with no working fuel could not publish the header that it owed

**Found by** a model reviewer, reading the code: after a loss of data it went on signing, while a hidden header could still undo what it saved.

**Cause.** That `Sync` was routine work, which never touches the reserve.

**Fix.** The reserve pays if nothing else can. The member then lacks its reserve, and so signs no more until it is paid. To stop signing first would deadlock, as the header is 64 rounds on.

**Test.** `a_member_with_no_working_fuel_publishes_it_from_the_reserve_and_then_waits_for_fuel`.

**Cost.** Such a member stalls the head until its operator pays.

**No fix exists** for a lone node with no watchtower that loses its disk while all its peers collude, or that starts on a backup which they keep it from noticing. All that is left of the lost
snapshots is then in the liars' hands, and the node's view is the same as if those had never been saved.
An object store or an archive may have a later certificate than the node's kit, which narrows the loss. It cannot end it, as no `saved` waits for either.

## After a restart

The guard remembered the payment only in memory, so a restarted member saw a short reserve and waited for fuel. Logging the entry would have been exact, but needs a record that a lost
disk loses again. The log already says that a header was owed. Such a member now also signs if it lacks less than one dispute fee, and two thirds of the reserve are final. That is 8 fees,
where a close, a contest and a settle take 3. A reserve that was one single entry still waits 10 blocks after a restart, but for no operator.

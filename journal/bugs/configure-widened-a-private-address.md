# `configure` widened a private address

**Found by** a model reviewer: `--group 192.0.2.1:7404` listened at `0.0.0.0:7404`.

**Cause.** A group's links took the rule for a card's address, which is often a router's.

**Fix.** An address in `--group` is used as it is given, and so is a private one on a card. A public one on a card still gives every interface, as a machine behind a router cannot listen at it.

**Cost.** A node behind a router with a private address needs its `listen` edited. It says so by not starting.

**Test.** `a_private_address_is_not_widened`.

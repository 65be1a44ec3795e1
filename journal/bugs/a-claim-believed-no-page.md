# `claim --url` believed a member that denied a page

**Found by** a model, reading the code. A stand-in for a node then showed it on real processes.

**How it showed.** An owner had coin on one page, and bonds on another. The member denied the second, and the command succeeded with only the coin. With both denied, it said that the owner had owned nothing.

**Cause.** A page has a proof, but "no page" had none.

**Fix.** The command first pays what was named, so that no liar holds that up. It then reads pages by their index, until each asset is either found for the owner, or adds up to the header's total. If the member withholds one, it fails and says so.

**Option not taken.** Leaves are in the order of their arrival, so no neighbours prove an absence. Sorting them would change every header.

**Cost.** An owner who lacks an asset that other outsiders have may read every page, at about 25 KB each. A node of 0.8.0 gives none by index, so there such a claim fails after it has paid.

**Test.** `a_claim_finds_the_page_that_a_member_denies`, which fails without the search.

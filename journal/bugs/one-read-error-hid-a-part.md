# One read error hid a part until the next start

**Found by** a model developer, reading the code, and shown on the store's simulated disk.

**How it showed.** A part failed a read, and no other source had its rounds. They were called gone, also long after the disk worked again.

**Cause.** A read error counts as damage, and damage was only ever mended from elsewhere.

**Fix.** While history has a hole, damaged parts are read again, at the same pauses as the segments that were set aside. One that passes all its hashes is used again.

**Test.** `unreadable::a_part_that_failed_a_read_is_served_again_once_it_can_be_read`, in `crates/store`.

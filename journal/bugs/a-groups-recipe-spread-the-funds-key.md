# A group's recipe spread the funds key

**Found by** a model reviewer, by reading. The commands made `funds.key` in the folder that the manual then had copied to all three nodes.

**Fix.** The commands keep the key in a folder apart. For a group on several machines, `configure` also refuses a folder that has it, under any name and in any subfolder.

**Cost.** A script that followed the old recipe must move the key first. A rehearsal on one machine copies nothing, and is not refused.

**Tests.** `a_group_on_several_machines_is_not_set_up_beside_the_funds_key`, and the test that runs the manual's commands.

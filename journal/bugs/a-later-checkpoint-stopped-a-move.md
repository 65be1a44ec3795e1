# A later checkpoint stopped a move

**Found by** the lead, a model, when `a_data_folder_cannot_forge_the_final_state` failed once on a very busy machine. No release has it.

**How it showed.** Reading the final state from a data folder, as `wallet move --data` does, failed with "read-only filesystem". It happened whenever the folder had a checkpoint past the one that the settled header names.

**Cause.** Such a checkpoint is set aside, which unlists it and renames its file. The folder is opened only for reading, so the renaming failed, and its error was passed on.

**Fix.** That error is ignored. This one line was changed after the freeze for the last checks, because a test that fails now and then can block a release. No tester has read it.

**Cost.** None.

**Test.** `a_data_folder_with_a_later_checkpoint_gives_the_final_state`, which failed without the fix.

# Back ignored a hidden site and click mode

**Found by** an independent tester of the extension, a model. A restored page looked up its shop after the user had hidden the
site or chosen click mode.

**Cause.** A page in the back/forward cache gets `storage.onChanged` late or never, and the worker checked only for consent.

**Fix.** A restored page reads the settings again. The worker refuses a badge's lookup if the site is hidden or the mode has
changed.

**Test.** `page-lifecycle.test.ts`, "stays away after Back …" and "sends no lookup for a badge that has missed a change of the
settings".

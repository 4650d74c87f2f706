# `restore --recovery` dropped every write since the backup

**Found by** reading the docs; it was a known issue.

**Symptom.** A recovery required `--accept-data-loss`, and a review that was taken down after the backup returned.

**Cause.** The only way forward was the mirrors' newest signed version, which the thief can have signed.

**Fix.** A recovery takes its records from evidence that the thief cannot forge. It replays the log beside a survivor's store, which needs no mirror.
Without a survivor, `--origin-root` names a root saved from the operator's own node, and mirrors supply only data with its hashes.
An offer never selects records. A later one with other records stops the command until the operator passes `--discard-after-version`.

**Rejected.**

- A version number from monitoring: the thief can sign that number too.
- The manifests' hash chain from the backup onwards: the thief can extend it. A hash authenticates only ancestors.
- Fetching the version whose manifest hash a survivor's seal has: it omits the last version, and fails once mirrors have followed the thief.

**What remains impossible.** Let no log and no root survive. In one history the origin signs the backup's successor with write A, and the thief signs one with write B.
In another they swap. The backup and every mirror's bytes are the same in both, so a rule that keeps A in the first adopts a forgery in the second.
If only one successor exists, it is likewise either's. The command then refuses instead of choosing. Nor can it recognise an entry that the thief committed as a member of the Raft group.

**Cost.** One new option. A replay also applies uncommitted entries, as a restart from that node would. A thief's offer forces `--discard-after-version`.

**Tests.** In `RestoreTest`: `keyRecoveryKeepsATakedownSinceTheBackup`, `keyRecoveryReplaysASurvivorsLogThatNoMirrorReceived`,
`keyRecoveryFromASurvivorNeitherAdoptsNorSilentlyDropsALaterOffer`.

**Second reading** of the replaced test, by a model that did not write the fix. `keyRecoveryKeepsATakedownSinceTheBackup` was an expected failure without evidence, and now supplies a root.
That is justified: by the argument above, its old assertion can hold only if forgeries are adopted too. But the case without evidence was not tested as strictly as possible,
since one refusal's text was all that remained. `keyRecoveryWithoutEvidenceDropsATakedownOnlyExplicitly` adds that neither `--supersede-running-origin` nor the mirror's version number
gets past the refusal, that it writes nothing, that the advised option works, and that `review spread` then reports the takedown as lost. It keeps the old assertion as an expected failure.

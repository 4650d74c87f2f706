# A restore took a reinstated company down again

**Found by** an independent tester of the takedown fixes, a model. The company lost its last review after the backup. After the
roll-forward, its new reviews were refused.

**Cause.** The reinstatement was only unsigned metadata, which mirrors do not carry.

**Fix.** From log format 4, the removal journal also lists reinstatements. A restore applies each one unless a later version deleted the
company again.

**Cost.** A permanent journal record with 8 bytes per reinstatement. A restore reads the journal twice.

**Test.** `RestoreTest.reinstatementOfACompanyIsRecoveredUnlessATakedownFollowed`.

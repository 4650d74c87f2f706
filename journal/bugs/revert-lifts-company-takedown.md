# revert left a company's takedown lifted

**Found by** an independent tester of edits, a model. A job republished a removed company. After the revert, a plain `diff` and `write` published it again.

**Cause.** `revert` deleted the records one by one, and the first delete marks a company as reinstated.

**Fix.** If the company was taken down and ends empty, `revert` prints `delete_company`; if later records remain, it says so. An alias no longer reinstates a company either.

**Cost.** That line needs log format 6.

**Test.** `RevertTest.revertOfAReinstatementRestoresTheCompanysTakedown`, `TakedownTest.removedAliasLeavesTheCompanyTakenDown`.

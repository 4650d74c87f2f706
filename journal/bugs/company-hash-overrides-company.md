# `company_hash` silently overrode `company`

**Found by** an independent tester of the operator's commands, a model. A line with both changed the company that it did not name.

**Cause.** One member is an alias of the other, which the parser's duplicate detection does not see.

**Fix.** `CompanyMemberDeserializer` requires both to denote one company.

**Cost.** None.

**Test.** `ModeratorIntentTest.companyAndCompanyHashOfALineMustAgree`.

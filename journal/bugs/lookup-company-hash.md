# `lookup` rejected a company hash

**Found by** an independent tester of the moderator's commands, a model. docs/guides/database.md allows one wherever a command takes a company.

**Cause.** Lookups normalised every company as a host name.

**Fix.** `CompanyQuery` and the command parse it as a `CompanyId`.

**Cost.** None.

**Test.** `LookupCommandTest.companyHashIsAccepted`.

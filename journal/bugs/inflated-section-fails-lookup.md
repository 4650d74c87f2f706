# One holder could fail an honest mirror's forwarded lookups

- **Found by** a model that read the code. Only the test below has shown it.
- **Symptom.** A response that claimed more bytes than the client's share of memory failed the lookup, although other nodes had the section.
- **Cause.** `Hedger` assumed that every node's response has that size.
- **Fix.** Only an origin node's response ends the race in that way.
- **Cost.** A section that really is too large is requested from further nodes, within the hedge budget.
- **Test.** `ForwarderTest.holderThatInflatesItsResponseIsBypassed`.

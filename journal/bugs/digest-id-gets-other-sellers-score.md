# A seller could take the score of another's long id

**Found by** an independent tester of the badge, a model. A seller whose id was the SHA-256 of a long id had that
seller's badge.

**Cause.** Digests and literal ids shared one namespace.

**Fix.** Both clients hash an id of 64 hexadecimal digits that they find in a URL. Names are parsed as before, so
exports, alias targets and old nodes keep their meaning. A new prefix for digests would have renamed every seller with a
long id, whose stored records cannot be told from those of literal ids.

**Cost.** On a marketplace whose own ids have that form, sellers are renamed, and need their records moved or an alias
each. The acknowledgement of a put under a digest gives the other name. Deployed clients keep the bug.

**Test.** `test-vectors/redirects.json`, "id that is the digest of a long id";
`RedirectTest.writerOfADigestIsToldTheNameOfThatLiteralId`.

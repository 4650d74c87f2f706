# A seller's name with `@` wrote to another company

**Found by** an independent tester of edits, a model. The write API stored a review of
`market.example~john@mail.example` under `mail.example`.

**Cause.** Input that was no valid seller's name was parsed as a URL, whose user name is discarded.

**Fix.** In both languages, input without a scheme that has a `~` in its host is a seller's name or an error. Encoding
the `@` was rejected: during a rolling upgrade, an old node would still misread the same request. The check for a dot
now looks only at the host.

**Cost.** Such a worker gets refusals until it encodes its ids. Records that were already misplaced cannot be found,
because the log has only the normalised name.

**Test.** `test-vectors/redirects.json`, "seller name with an at sign".

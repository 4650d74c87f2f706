# A volunteer enrolled an origin node as a mirror

- **Found by** three independent testers, all models: of the directory, of mirrors (as `origin-alias`) and of clients.
- **Symptom.** Another spelling of an origin's URL passed its audit with weight 1,000, and new clients sent their lookups to the origin.
- **Cause.** Enrolment compared URLs as strings, and an audit did not check who answered.
- **Fix.** Enrolment ignores a default port and a final dot when it compares URLs. An audit fails if `/v1/status` at the URL has another `id`. That
  alone still sent 20 of 40 new clients to the origin, so `admin client-config` omits such an entry. A signed nonce was rejected, because deployed
  mirrors cannot sign one. A hidden status needed [another fix](alias-with-hidden-status.md).
- **Cost.** One more request per audit.
- **Test.** `DirectoryTest.aliasOfAnOriginNodeStaysOffline` and `otherSpellingOfAListedUrlIsRefused`, and
  `OperatorCommandsTest.clientConfigOmitsAnAliasOfAnOriginNode`.

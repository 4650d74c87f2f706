# The audit saw only the first `Alt-Svc` line

**Found by** an independent tester of the servers, a model. A mirror that sent a harmless line and then one for another host
stayed `online`.

**Cause.** The HTTP client kept only the first value of each header.

**Fix.** It joins the lines of `Alt-Svc` and `Link`, as browsers do. Other headers keep their first value, since a joined `Date`
would be invalid.

**Test.** `CallTest`.

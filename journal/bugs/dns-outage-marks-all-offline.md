# A DNS outage of some volunteers marked healthy mirrors offline

- **Found by** an independent tester of the HTTP server and the directory, a model.
- **Symptom.** With 140 names timing out, two healthy mirrors were `offline` after 45 to 95 s.
- **Cause.** Names waited in one unbounded queue for 32 resolver threads, and an audit's 5 s included that wait.
- **Fix.** `HostResolver` gives each pending name one thread, which its callers share, and queues nothing. Beyond 2,048 names a request fails at once
  as a local failure, which audits discard.
- **Cost.** One platform thread per name that is timing out.
- **Test.** `HostResolverTest`.

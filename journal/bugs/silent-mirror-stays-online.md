# A mirror that drops packets can stay online for over 60 s

Open. A developer, a model, found both cases by reading. The expected failures in `DirectoryTest` show them with shorter audit intervals.

- **The origin's URLs drop packets too.** Each audit waits 5 s for the mirror and 5 s for the other origin nodes, and each leader in turn transfers the leadership
  instead of deciding. Shorter timeouts or fewer transfers would mark healthy mirrors `offline` more easily, so neither was tried.
  Test: `knownIssueSilentMirrorGoesOfflineInTimeWhileOriginUrlsAreSilent`.
- **The leader stops during the first failing audit.** No count is committed yet, and the successor repeats only the audits of the last tenth of an interval,
  so it waits for the next one. A slow election skips an audit in the same way. Repeating more would start hundreds of audits at once in a large network,
  and after an origin outage leave those mirrors less time to catch up. That was not tried. Test: `knownIssueNextLeaderRepeatsAnInterruptedFirstAudit`.

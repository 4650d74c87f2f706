# A full mirror whose commits took over 8 s fell behind

- **Found by** the developer of [the previous fix](slow-disk-full-mirror-stops-answering.md), a model.
- **Symptom.** In 10 minutes of virtual time, commits of 9, 15 and 20 s left it up to 89, 127 and 128 versions behind. The feed retains 120.
- **Cause.** A commit held at most 8 versions, and more arrived meanwhile.
- **Fix.** A complete store commits 4 more versions than arrived during each of its last two commits, and at least 8. The lags were then 26, 30 and 40 versions. On separate processes with 15 s per write, a mirror answered 31 versions behind instead of 71 when the origin stopped, and then failed 0 of 100 lookups instead of 14 (one run each).
- **Cost.** From about 11 s per commit, the complete version can stop being servable before the commit ends. Changed buckets are forwarded until then, and fail if no other node has them (read, not seen). A batch of 32 versions makes the mirror store deltas as a partial one does.
- **Test.** `VersionApplierTest`.

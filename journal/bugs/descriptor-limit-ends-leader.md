# Idle connections ended the leader

**Symptom.** With a limit of 400 open files, idle clients took every descriptor, the log could not open a file, and the leader exited.
Any limit below about 21,000 allowed this, since `max_connections` is 16,384 and the store opens up to 4,096 files.

**Fix.** `DescriptorLimit` derives the connection quota from the descriptors that are free at the start. `AcceptLimiter` bounds the sockets
between `accept` and admission, which the quota does not count: one iteration accepts 128, and a busy event loop lets them accumulate.

**Test.** `DescriptorLimitTest` opens a file continuously while more clients connect than the limit allows.

# `storage-pressure.test.ts` failed now and then

**Found by** CI: "in chromium, on a full disk" timed out in one of two full runs, waiting for the control site's eviction.

**Cause.** Chromium's `QuotaManagerImpl::OnFullDiskError` starts an eviction round only if the last one is over 15 minutes ago, and
the initial value of "the last one" is the zero of the monotonic clock. On a machine that booted less than 15 minutes ago, a full disk
evicts nothing.

**Wrong guess.** That polling kept the control site in use. With the polling removed, the test still failed at an uptime of 11
minutes, and the site's files stayed on the disk.

**Fix.** The browser runs in a time namespace whose monotonic clock is 15 minutes ahead. With that change alone, the same test passed
at an uptime of 12 minutes. The test also waits for the freed space now, and opens the control site once afterwards, since there is
only one round. Its assertions are unchanged.

**Cost.** The test needs a kernel with time namespaces (Linux 5.6).

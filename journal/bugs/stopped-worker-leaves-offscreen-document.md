# A stopped worker left the offscreen document open

**Found by** an independent tester of the extension's fixes, a model. After a stop within 1 s of a request, the document stayed open,
although the docs said that it closes after 1 s.

**Cause.** The idle timer of `19ddc0c1` ended with the worker, and a new worker did not start one.

**Resolution.** The timer is [removed with that change](chromium-clock-step-accepts-expired-root.md). The document must stay open, and
the docs say so. The effects of an open document are not fixed: see [the killed process](chromium-process-kill-disables-extension.md)
and [the redirect](redirect-tags-installation.md), whose tests are expected failures.

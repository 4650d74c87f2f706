# Lookups continued after a page had stopped being a shop

**Found by** an independent tester of the extension, a model. After a single-page navigation to plain text, the badge stayed and
refreshed its answer.

**Cause.** Shop detection ended with its first positive result.

**Fix.** Detection continues, and the badge is removed after two negative results 500 ms apart.

**Cost.** A shop page that keeps changing is checked twice a second, as other pages already were.

**Test.** `page-lifecycle.test.ts`, "is removed while a single-page application shows no shop".

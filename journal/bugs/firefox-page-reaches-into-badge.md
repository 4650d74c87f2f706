# In Firefox a page's script got the badge's shadow root

**Found by** an independent tester of the extension, a model. With `window.find` and the selection, a page clicked the badge in
click mode and rewrote its rating.

**Cause.** Firefox exposes nodes of a closed shadow root through the selection and through members of mouse events.

**Fix.** In Firefox the shadow root holds only a frame of the extension's origin, in which the content script builds the badge.
The frame's URL identifies the installation, so it is loaded through `location.replace` and is in no attribute.

**Failed attempt.** Creating the elements in the page's document and moving them to the frame. Code in the frame was then denied
access to them, so the frame's document creates them.

**Cost.** A second document on each shop page, and one web-accessible resource without a script. A page with a `sandbox` policy
that lacks `allow-same-origin` gets no badge, because the frame inherits the sandbox. Without the frame, any page could use that policy to reach
the badge again. The expected failure is "appears on a sandboxed page".

**Test.** `page-isolation.test.ts`, "gives the page no access through the selection, editing commands or events".

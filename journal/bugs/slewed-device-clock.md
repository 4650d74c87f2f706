# A slewed device clock accepted expired roots

**Found by** a developer, a model, reading the code. It was shown with injected clocks, not with a real time daemon.

**Symptom.** A clock was 20 s, 200 s or 1 hour ahead at its proof, and was then slowed by up to 10%. After 50 minutes, both clients accepted a root of age 305 s.
The extension also kept an answer on screen for too long.

**Cause.** A slew slows the wall and the monotonic clock alike, so they do not diverge, and the bound allowed only 100 ppm.

**Fix.** The bound adds the wall clock's lead, up to one ninth of the elapsed time. A root that is expired only with this allowance waits for a new proof,
so a clock that is constantly ahead still accepts it. An allowance of over 30 s starts a background renewal. The extension's views use the same bound.

**Cost.** Only for a clock that is ahead, until [the allowance was extended to all](slew-behind-true-time.md). With a lead of over 30 s, an active client renews its proof every 270 s. Reported ages include the allowance, and the extension
withdraws an answer up to 30 s earlier. Without a signer, a root within the allowance of its expiry fails with the reason `clock`, because the two clocks cannot distinguish a slew from a constant lead.

**Tests.** `FreshnessTest.slewedClockRejectsAnExpiredRoot` and `constantClockLead*`; `time.test.ts`, "a device clock that was ahead at the proof"; `answer-controller.test.ts`, "ahead and slewed by 10%".

# The test of the origin's ten copies failed on an overloaded machine

**Status:** open. The test and its limit are unchanged.

**Symptom.** `SynchronizerTest.fleetWithFaultyMirrorsGetsEveryEditWithinTenOriginCopies` measured 10.25 copies once, without pushes, with over 200 runnable threads on 32 cores.
Four diagnostic runs of that case at a load average of about 130 gave 6.4 to 6.7.

**Probable cause, not reproduced.** The origin bounds its cumulative egress: 6 slots and 2.5 fallback copies per version, and unused budget accumulates. The test measures 20 versions.
Mirrors that get no processor for 1.2 s become overdue, and can spend the set-up's budget within that window.

**Not adopted.** Counting from the first version is less sensitive to that, but laxer: it gave 5.3 in a run whose window gave 6.5. The fix is to run the mirrors on a simulated clock.

# Without a signer, a slewed clock accepted expired roots

**Found by** a developer, a model, as the remainder of [an earlier fix](slew-behind-true-time.md). **Fixed for the Java client on 64-bit Linux. Elsewhere it is open unless [honest mirrors outvote the liar](one-liar-passes-expired-root.md).**

**Symptom.** A clock was correct at its proof, and then ran 10% slow. While no signer was reachable, a client accepted a replayed root of age 305 s, with the source `stored_proof`.

**Cause.** The fallback has no slew allowance, and a slew slows the wall, monotonic and boot clocks alike.

**Fix.** Every reading of the Java client includes `CLOCK_MONOTONIC_RAW`, through the origin's `RawClock`, which moved to `transport`. The elapsed time is at least that clock's, less 500 ppm.
The reading is stored with the boot id, so it also serves `finchpost lookup`. The client reads the clock only if its module already has native access.
On the class path, the JVM grants that when Netty loads its library, so there is no new option or warning.

Measured with running library clients, a real origin node, and a mock mirror that replayed one answer and refused time requests. `faketime` slowed the client's process by 10%; no real time daemon was used.

| Clock | Root's age | Before | Now |
|---|---|---|---|
| Slewed | 305 s | Accepted | Rejected as `stale`, with and without `--enable-native-access` |
| Slewed | 285 s | Not run | Accepted |
| Correct | 290 s | Not run | Accepted |

**Cost.** The first reading took 160 to 200 ms in an empty JVM on a busy host, and later ones about 0.5 µs.
A raw clock that gains over 500 ppm looks like a slew, even if a daemon keeps the wall clock correct. Without a signer, roots then expire early by the excess since the last proof.
Without the tolerance, an ordinary error of 50 ppm would fail such a device 56 days after its proof (computed).

**Still open.**

| Case | Why |
|---|---|
| Node and browsers; Java on other systems or without native access | No third clock is read. A correct and a slewed device [see the same readings and bytes](slew-behind-true-time.md), so no rule serves one and refuses the other |
| A slew before a reboot | The raw clock restarts |
| A slew and sleep between the same two readings | The raw clock stops during sleep, which hides as much of the slew |
| A slew of up to 500 ppm | It cannot be distinguished from the oscillator's error. It hides up to 1.4 s per hour beyond the drift allowance, and 1.8 s once that is capped |

**Rejected.**

- *Keep the allowance in the fallback.* Built. It rejected the expired root, but also failed a correct clock: `correctClockAcceptsARootNearExpiryWithoutASigner` refused a root of age 245 s.
  A device whose proof is over 45 minutes old would accept nothing during an origin outage.
- *Bound the allowance by the newest signed time.* A signature without the client's nonce is only a lower bound on the present, and the replaying mirror chooses it. The two devices have received the same signatures. The `Date` header is unsigned.
- *Drop the allowance where the raw clock is read.* That would remove the wait after 22 idle minutes. But a sandbox can serve that clock id from the slewed clock, and the client cannot check it,
  so an expired root could pass although a signer is reachable. The raw clock therefore only raises the bound. Not built.

**Tests.** `TimeFallbackTest.rawClockRevealsASlew*`, `correctClockAcceptsARootNearExpiryDespiteARawFrequencyError` and `fastRawClockDoesNotFailALookupWhileASignerIsReachable`.
Expected failures: `slewWithoutARawClockOrAnHonestMirrorRejectsAnExpiredRoot`; `time.test.ts`, "and is slewed rejects an expired root without a signer or an honest mirror".

# Delegated time in the clients

The rules are in [docs/design/time.md](../docs/design/time.md), the earlier ones in [time.md](time.md), and the shields' side and the network's figures in [shields.md](shields.md).

## Problem

A new or restarted browser could accept nothing before the origin had signed its nonce. In a region without an origin node that took 240 to 270 ms, against a roofline
of 120 ms, the four round trips of the lookup itself. With the origin silent it took about 6 s, and ended in a fallback that is weaker than a proof.

[time.md](time.md#options) had rejected regional signers because any one stolen key sets every client back. That is true if the client believes the signer. The new rules let a shield
only raise the present.

## Options

Only those in bold were built; the others were rejected by argument.

| Question | Option | Why |
|---|---|---|
| What a shield's proof proves | The present, as the origin's does | One stolen key and one mirror pass any expired root |
| | The present, if two shields agree | The second is in another region, which is the wait that we remove |
| | **A bound to take the maximum with** | A thief also needs a slow clock. It costs a device with a fast clock one proof of the origin |
| The device's evidence | The later of the wall clock and the stored proof, as in the fallback | A clock that is always fast would need the origin at every start |
| | **The stored proof, or else the wall clock** | A fast clock that is corrected counts as slow until the daily renewal |
| How a request accepts it | A header | A CORS preflight, one round trip |
| | A new path | A mirror of 0.6.0 answers 404, and a lookup's nonce needs a flag anyway |
| | **The parameter `delegated=1`** | Old mirrors ignore it. It has the same value for everyone, so it tags nobody |
| The delegation | Cached by the client, and named in the request | Saves 175 bytes, and lets a shield tag a browser |
| | **Sent with every proof** | |
| The daily proof of the origin | A time search | In an origin outage, each new client would ask every shield and origin node |
| | A request to the mirror that answered | That mirror can withhold it for ever |
| | **On the connection of the key-epoch check** | No further handshake, and the check's stored timer limits the retries |
| Its name in results | `proof` | A caller who demands a proof would silently get a weaker one |
| | **`delegated_proof`** | |

A delegated proof without steps has about 435 bytes against 194. In Node on a busy machine, with a new verifier each time, the median of 500 alternating verifications was 4.0 ms
against 3.7 ms: WebCrypto checks the two signatures in parallel. We did not measure that in a browser.

## What we got wrong

- **"The delegation's interval expires a stolen key."** It does not. The client has no time by which to expire it, and a thief wants to sign a past time anyway. The interval only protects
  roots that expired before the stolen delegation began. Only the maximum, and then a key rotation, limit the rest.
- **Refusing a proof that is behind the newest authentic timestamp.** After a week of sleep the stored proof has 60 s of drift, and counts as such a timestamp at the next start. An honest
  shield was then 60 s "behind", and a restart in an origin outage would have failed. That lower bound is now part of the evidence, where it costs 60 s of a root's life.
- **One flag for "no signer".** A shield's proof cleared it, so a fast clock would have searched for the silent origin for each answer. The state now says which signers are missing.
- **Keeping only the newest proof in the session.** A clock step between two workers then voided the shield's proof, but slowed the stored one unseen. Both are now tied to the external clocks.
- **Taking a fresh root from a shield as a completed check.** A thief of the online key can feed a shield too. The check asks for a root that the origin has confirmed.

## Closing a client

`close` waited for the key-epoch check, up to 11 s. Without that wait, a short-lived process on a slow link never completes a check, and so never learns of a recovery.
With shields it now waits 1 s, and stores that the check was cut short; the next process repeats it and waits. Without shields we kept the whole wait, and the check's two timers and its hedge:
tests require a single process to adopt a recovery from an origin that takes 4 s, and a lookup's search, which ends at the first valid response, cannot collect a majority.

## The browser model

The load generator could not advance a client's clock, because every real root would expire, so it repeated two limits of the time rules. With pure transitions, skipped time
now moves each proof and its clock reading back by the same amount. The bound stays, the proof ages, and the real rules decide when to renew or wait.

## The check

`finchpost chaos --shields` ran its eight scenarios with both clients, 3 origin nodes, 6 mirrors and 3 shields on a busy machine: 323 s of history, and no violation. In `stolen-shield-key`,
exactly the two devices that the limit describes accepted the expired root, one per language; the other 14 refused it. The checker reported each of the 18 mutants of the new guards.

A new client also read from a cluster of release 0.6.0, one of whose mirrors it had listed as a shield, and shared its state files with a 0.6.0 command in between.

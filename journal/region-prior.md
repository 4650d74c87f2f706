# A region prior from the time zone

**Problem.** A browser's p99 was 611 ms, and 98% or more of its slowest 1% were new clients ([the model](browser-model.md)). A browser pays for every handshake that it starts,
so a new one raced one mirror in each of four regions. With eight regions it missed its own half of the time, and then paid three or four round trips of 150 ms.
It also found its region slowly, with one probe at a time: an eighth of all answers came from another region.

**Roofline.** A new client that starts in the right region needs three round trips of 30 ms, a fourth if the mirror forwards, and a time proof. New clients are 2% of the lookups,
so the p99 tolerates a prior that is wrong for well under half of them.

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Source of the region | Verdict |
|---|---|
| Race every region, as the Java client does | Eight or more handshakes per new client, each of which shows the company to a volunteer |
| Address geolocation, in DNS or at the origin | A third party or a round trip to the origin before the first lookup, and a licensed database |
| The geolocation API, or the language | A permission prompt; `en-US` is everywhere |
| The UTC offset | Berlin and Johannesburg share one |
| The operator maps zones to regions | Over 500 names, to be revised with each new region |
| **The zone's coordinates, and each region's** | Chosen. The operator states one fact per region, and the time zone database has the rest |

The prior is not the configured `region`, which a client never questions: a traveller or a VPN's user would stay in a distant region for ever.
It is the policy's first home region, and counts as slower than anything measured. Only regions with a listed node qualify.

## Details

- **One table.** `scripts/generate-time-zones` writes it for both languages, 14 KB each. It uses `zone.tab`, because `zone1970.tab` merges Reykjavik into Abidjan. Aliases matter: V8 can report `Asia/Calcutta`.
  A few old aliases follow a merged zone all the same, such as `Iceland`.
- **UTC means none.** Servers report it wherever they are. Their first lookup races as before.
- **The first `Intl` call takes 21 to 29 ms** in a worker, so the extension reads the zone at installation. The libraries read it only without stored state.
- **Locations are replicated state, but not signed.** A client needs them before its first request, so the signed directory could not deliver them.
- **Release 0.6.0 rejects unknown members,** in `client.json` and in the admin overview. Hence format 2, and a query parameter that asks for the overview's `regions`.

## Its own gain

`bench network --no-peers --warmup 35 --duration 15`, steady state only: 160 mirrors in 8 regions, no shields, 1,000 lookups/s, and a wrong zone for 10% of the clients.
Three alternating runs on an idle 32-core machine, each with another seed, against the tag `baseline-browser`. The candidate was the prior's commit on a revision without shields.
It includes `probe_width=256` and `cold_width=3`, which were not measured apart. No lookup failed, and no answer was wrong.

| | Before | With the prior |
|---|---|---|
| **p99, ms** | 611, 643, 608 | **246, 184, 186** |
| p50 | 63, 63, 63 | 40, 37, 37 |
| Warm p99; cold p99 | 187; 493 | 83 to 86; 147 to 149 |
| New clients' p50; p99 | 611 to 643; 1,280 to 1,766 | 144 to 159; 611 to 646 |
| Answers from another region | 11 to 14% | 0.4 to 0.6% |
| Handshakes per lookup | 0.30 to 0.32 | 0.25 to 0.26 |
| Bytes per lookup | 11.1 to 12.2 KB | 10.4 to 11.3 KB |
| Time requests per lookup | 0.017 to 0.018 | 0.033 to 0.037 |

A prototype in the simulator had predicted 194 ms. The run of 246 ms was not traced. It had the most new clients, 2.2%, and the p99 lies on a step of their distribution.

**What is left.** 85 to 88% of the slowest 1% now wait for a time proof, which a mirror relays to the origin, and only 20 to 28% end in another region.
That relay is what [shields](../docs/guides/shields.md) remove.

## The zone's source, at `7a349fac`

The libraries and `finchpost lookup` read the system's zone, unless `ClientBuilder.timeZone` or the option `readTimeZone` replaces it. A zone's coordinates are those of its principal city
in the IANA time zone database; `scripts/generate-time-zones` updates both clients' tables.

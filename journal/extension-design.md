# Extension design

## One version on screen while paging

Mirrors serve only recent versions, and the version changes every second, so page 2 nearly always comes
from another version than page 1.

| Option | Cost |
|---|---|
| Append pages | Mixes versions: a removed review stays beside the new score |
| Ask again for everything shown, plus 20 | Quadratic bytes, and ends at the query limit of 127 reviews |
| **Replace the page, and ask for the score with it** | One more record per page; no endless scrolling |

## Firefox's `Origin` header

It holds a UUID that is unique to the installation. We sent each kind of request from a Firefox 153
background script, with `redirect: 'error'` and no referrer:

| `mode` | With host access | Without |
|---|---|---|
| `cors` | GET: no header. POST: **UUID** | **UUID** |
| `no-cors`, `same-origin` | GET: no header. POST: `null` | Not sent |

The content script's match patterns count as host access. `same-origin` therefore needs no further
permission and fails closed. Rewriting the header with `declarativeNetRequest` would need one more.

Wrong guess: that Chromium always sends its extension id. With a content script on all sites, Chromium 156
sends no `Origin` either. It does once site access is restricted, and an unpacked extension's id is a hash
of its path, so the manifest fixes the id with a `key`. The ordinary privacy test cannot tell the modes
apart; a second one narrows site access to do so.

## Isolation

In Chromium the badge is a closed shadow root, not an extension iframe (Firefox [needs one](bugs/firefox-page-reaches-into-badge.md)): an iframe needs a web-accessible resource and
a second document on every shop page. A `<style>` element worked in Chromium, but Firefox applied the page's
content security policy to it and drew an unstyled badge 463 px high. Adopted style sheets work in both. They
were tested only in Firefox 153, which is therefore the declared minimum.

## Consent, and what counts as a shop

0.4.0 looked up a clinic that only had WooCommerce's generator tag, and an article that offered a subscription,
and it asked nobody. No detector is exact, so the fix has two parts. The worker's one `fetch` function refuses
every request until the user has chosen. And the evidence changed from "runs shop software or mentions an offer" to
"sells": a cart, or a product that is the page's own subject and not an article's. Eight model pages that 0.4.0
looked up are in `privacy.test.ts`. The cost is a shop's page that has neither a recognisable cart nor product markup.

## A platform's tenants

The Public Suffix List was meant to keep a tenant from inheriting its platform's score, but most shop platforms are
not on it. A longer list of our own would fail open for the next platform. The parent now has to opt in with
`covers_subdomains`, which fails closed. The list remains only to avoid asking for `co.uk`, which would cost a proof,
and often another shard, in every lookup.

## Eviction of the floor

Chromium evicts an extension's IndexedDB like a site's. Its first eviction round starts 5 minutes after the browser,
too late for a test, but a write that finds the disk full starts one at once. The test therefore puts the profile on a
100 MB tmpfs. Two attempts evicted nothing: a failed IndexedDB write, and a failed file write with only 1 MB stored. A
failed write to the origin-private file system with 8 MB stored does, and 0.4.0 then accepts a replay. With
`unlimitedStorage` it does not. Firefox 153 evicted a more recently used site and kept the floor even in 0.4.0.

## Network error logging

| Option | Result |
|---|---|
| Remove `NEL` and `Report-To` with `declarativeNetRequest`, and block the collector | Measured: `fetch` no longer sees the headers, but the report is still sent. The network stack reads them first |
| Clear the policy with `browsingData` | Not built. As far as we know it goes only together with the domain's cookies |
| **Read the header, and leave that mirror alone until the policy expires** | One first contact is reported, and none after it, also after a restart. But a redirect hides the header from `fetch`, and its policy is obeyed |
| Observe the headers with `webRequest` | Measured in Chromium 156: it sees those of a redirect. It needs another permission, and only detects the tag |
| Fetch from a sandboxed frame | Measured: the policy applies to later frames too |
| **Fetch from a credentialless frame of the offscreen document** | Measured: the policy is obeyed, but ends with the document. Each request takes two more messages between contexts |

A permanent exclusion would be simpler, but a proxy's block page with such a header would then cost every mirror for ever.

## A clock across worker restarts

| Option | Verdict |
|---|---|
| `performance.timeOrigin` | Derived from the wall clock, so it hides the step that we must detect |
| Content scripts of open tabs | Nothing covers the gap when the only tab navigates. Used in Firefox, which has nothing better |
| **An offscreen document** | Always there in Chromium. It keeps the extension's process, but not its worker, running |

The offscreen API demands a reason from a fixed list, and none describes a clock. A store review may object.
Closing the idle document and using the tabs in Chromium too [gave a wrong answer](bugs/chromium-clock-step-accepts-expired-root.md).

## Start-up

The worker is usually stopped when a shop page opens, so its start-up matters more than verification. Timers
inside it, with a directory of 1,400 entries, showed two costs that a small test directory hides. Medians of
20 page loads per variant, alternated, on a busy machine, with an in-process stand-in for the mirror:

| Stopped worker | Open the client | Start the search | Page parsed to badge |
|---|---|---|---|
| At first | 25.2 ms | 5.9 ms | 118 ms |
| Order each candidate group on first use | 26.5 ms | 3.7 ms | 125 ms |
| Also validate the configuration at build time only | 12.3 ms | 4.0 ms | 105 ms |

The first change gains 2 ms, which is below the noise of the total. The second gains 14 ms. Of the rest, 30 ms
pass before the worker's script has been evaluated, and 21 ms are the request, the first verification and the
durable write.

## The baseline on real links

The loopback benchmark hid TCP's window and Chromium's socket pool. `bench browser` gave these figures, one run each on a
busy machine, with the mirrors of 0.5.0 for both. The second column has the fixes above and the shared client policy.

| ms | 0.4.0 | Before any speed work |
|---|---|---|
| Parsed to badge, p50: worker running; stopped; connection closed too; browser restarted | 112; 221; 316; 438 | 116; 171; 257; 362 |
| Warm lookup: p50; p99 at 1% loss | 57; 299 | 65; 216 |
| Lost: the last mirror; the region; all mirrors | 313; 541; 2,049 | 327; 700; 2,301 |
| Origin lost, browser restarted | 10,272 | 1,389 |
| A failing search: requests; another page's slowest fetch | 1,641; 70,321 | 237; 69 |

The stopped worker gains from the offscreen document, which keeps its process: in 9 alternated samples on an overloaded
machine, its script began 21 ms after the tab's message instead of 77 ms. State then took 38 ms to load instead of 21 ms.

## The badge with the page

Each row adds one change to the row above. All variants ran in turn on one cluster, 15 samples each, with timers inside the
content script and the worker. The machine was overloaded (load average up to 76), so compare rows, not absolute values.

| Navigation to badge, p50, ms | Worker stopped | Connection closed too | Stopped, and no blocking script |
|---|---|---|---|
| Before | 664 | 751 | 432 |
| Detect from `document_start` | 489 | 528 | 429 |
| Build the panel when it opens; no `Intl` on the badge | 400 | 448 | 382 |
| Start the worker at `onBeforeNavigate` | 352 | 352 | 279 |

Early detection gains exactly the time for which the page blocks its parser, and nothing on a page that does not. It has a
privacy trap: a product can be parsed before the markup that makes the page an article. So a product counts early only beside
an `og:type`. The closed panel cost 45 to 75 ms between the answer and the badge, and now 5 to 10. Starting the worker early moves
its start and its state behind the page's own round trips. It costs a worker start on pages that are no shops, so the listener is
removed unless lookups are automatic. Reuse takes 20 pages of one shop from 20 lookups to 1. Its entries stay in the worker's
memory and end with it after 30 idle seconds: `storage.session` would reach the full minute, but would hold visited shops until the
next start.

Three further changes gained nothing, and are in `experiments/extension-start`:

| Patch | Guess | Navigation to badge, without and with |
|---|---|---|
| `warm-hash` | A cold verification takes 14 ms because SHA-256 is not compiled yet | 352 and 379; 352 and 393; 279 and 286 |
| `open-database` | Reopening IndexedDB is slow, so let the offscreen document hold it open | 195 and 204. The state was already loaded before the page arrived |
| `prefetch` | The page reads the settings slowly, so let the worker decide | 215 and 218; 314 and 316. The message left 27 ms sooner, and the request at most 11 |

What remains on a page without a blocking script, from the content script's start, at load average 27: detection and settings 22 ms,
message 5, network 49, verification 17, lock and durable commit 16, reply and rendering 10. The roofline is one round trip of 30 ms.
Not tried: asking only for the score while the panel is closed, which would fit TCP's first window but add a lookup to every opening.

In three pairs of `bench browser` runs, each pair at the same time on one busy machine:

| Parsed to badge, p50, ms | 0.4.0 | 0.5.0 |
|---|---|---|
| Worker running | 136, 179, 148 | 0, 0, 0 |
| Worker stopped | 238, 249, 214 | 0, 0, 0 |
| Connection closed too | 343, 299, 283 | 17, 10, 8 |
| Worker stopped, no blocking script | 233, 218, 214 | 114, 96, 98 |
| Browser restarted | 340, 336, 337 | 107, 103, 102 |
| CPU time of the extension's process for a page that is no shop | 0, 0, 0 | 60, 50, 50 |

The last row is the price of the early start. It is paid once after each 30 s without a navigation. None of this shortens the lookup itself.

## Silent mirrors and the socket pool

With the limit of 32 connection starts in 5 s, a failing search of 45 s seemed harmless: 237 requests, and no other fetch above 69 ms.
That was luck. A second run made 296 requests, and another page waited 9 s. The kernel keeps connecting to a silent host for over two
minutes, whatever `fetch` does, and Chromium has 256 sockets. The benchmark now searches for 150 s, and the scan pauses while 96 nodes
have sent nothing back within 135 s.

| 150 s, one run each | Requests | Another page's slowest fetch |
|---|---|---|
| Before | 702 | 75,695 ms |
| With the limit | 121 | 77 ms |

The cost: a browser scans silent mirrors at 0.7 a second instead of about 6. Mirrors that refuse or lie are scanned as fast as before, and
hedges are exempt, so a network that comes back is still noticed. The count is lost when the worker restarts; 96 leaves room for two of them.

## The badge's behaviour and the guarantees' mechanisms, at `7a349fac`

| Cannot verify right now | No node gave an acceptable answer, the time cannot be established, or the version floor cannot be stored; the panel says which. It appears after at most 10 s, while the search continues for up to a minute. It retries after about 15 s, doubling up to 5 minutes |

Values should have the documented form. The extension also reads what a database export makes of it, where that is unambiguous: a quoted
number, `1` or `"true"` for true, a type wrapper such as `{"$numberInt": "5"}` or `{"N": "5"}`, and a Unix timestamp as a date, shown as its day in UTC. Any other value is shown as plain text.

The badge stays clear of what the page pins to the window, such as a cookie banner, and ignores the page's CSS `zoom`. Drag it to another corner, or
use the arrows button in its panel; the corner applies to all sites. "Hide on this site" removes the badge and stops lookups for that host. The toolbar popup brings it back,
looks up the current site or any other on demand, and has a diagnostics view: the last mirror and
version, the version floor, the time source, and rejected answers with their reasons.

The badge appears once the page has been parsed, as the last element of its `<body>`. If the page then removes or moves it,
as by rendering again, it returns after about 0.5 s, with its panel closed and without a new lookup. To load its fonts early, Chromium lays it out
unpainted while the page has no `<body>`; a `MutationObserver` can see that.

A page's scripts and styles cannot reach into the badge: it is in a closed shadow root in Chromium, and in a frame of the
extension in Firefox. A page can still remove it, cover it or draw an imitation, as with any content inside a page. In Firefox, a page
with a `sandbox` policy that lacks `allow-same-origin` gets no badge. No page can touch the toolbar popup.

| Guarantee | Mechanism |
|---|---|
| One version on screen | Each page of reviews is requested together with the score and the counts, and replaces the previous answer whole |
| Never an older version | The floor is committed to IndexedDB with strict durability before an answer leaves the worker. All tabs share it, and the `unlimitedStorage` permission exempts it from eviction |
| No older answer returns | After Back, the page gets a new badge. A tab that was hidden, or a rewritten page that stops the transition events, shows its answer again only if that is not below the floor. In Firefox, a badge that the page has removed returns with its answer only if the worker knows no newer one for that domain. A visible tab withdraws its answer when another tab or the popup gets a newer one for any host of its registrable domain. The answer that it then gets does the same to the others only if its records have changed |
| No answer of a retired key | The worker tells every view when it adopts another trust root, also outside a lookup. Each view withdraws its answer and asks again |
| Never over 5 minutes old | A visible tab refreshes at an age of 4 minutes. Any tab withdraws its answer at 298 s, including the slew allowance, and at once after sleep or a clock step. A page cannot cancel that timer, and it runs where JavaScript is blocked. A badge whose script is blocked or has ended, as during an `alert` or when Firefox disables the extension, disappears within 10 s |
| Reuse weakens nothing | Pages of one host share an answer for up to 60 s, while the worker runs. Each reuse repeats the checks of the age, clocks, key epoch and floor |
| A wrong device clock does not matter while a signer is reachable | Age is measured against a time proof. The first is requested right after consent, and no answer is shown before it. In a network without shields, while no signer is reachable, the stored proof applies: a fast clock then fails the lookup, and a set-back while no worker ran can hide that much age |
| A stopped worker costs only time | The tab sends its request again, which starts a new worker |

The browser stops an idle worker after 30 s, and its monotonic clock restarts with it. A new worker keeps
the time proof only if another monotonic clock has covered the gap: that of an offscreen document in Chromium,
or of a tab that has stayed on one page in Firefox. Otherwise it asks for a new proof. If no signer answers then, it uses the stored proof,
which misses a clock that was set back in the gap. Neither clock keeps the worker running. With automatic lookups, each
navigation starts it, so that its state is loaded when the page turns out to be a shop.

The worker decodes the embedded mirrors one region at a time, as it needs them, so a larger network barely slows its start.

The offscreen document also sends the requests, and stays open until the browser exits. Chromium does not
restart an extension whose process was killed with a document open. After such a kill,
reload the extension in `chrome://extensions` or restart the browser.

The library follows the client policy, which drops no mirror. The extension itself sends nothing to a mirror that has sent a
tracking header, even if no other node answers: such a mirror is not honest, and any request could identify the user.

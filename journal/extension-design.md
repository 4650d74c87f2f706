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

The badge is a closed shadow root, not an extension iframe: an iframe needs a web-accessible resource and
a second document on every shop page. A `<style>` element worked in Chromium, but Firefox applied the page's
content security policy to it and drew an unstyled badge 463 px high. Adopted style sheets work in both. They
were tested only in Firefox 153, which is therefore the declared minimum.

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

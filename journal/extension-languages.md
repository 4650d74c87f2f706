# The extension's languages

The extension had English only, including the page on which a user consents to lookups. The translations must not delay the badge.

## Reading the catalogue

Headless Chromium on four cores of a heavily loaded shared machine, 30 new tabs per build, alternating with the untranslated build, and a cached answer.
The figures are first quartile, median and third quartile, in ms. They compare the options, and are far above an idle machine's.

| Option | Loading the messages | Navigation to score | The untranslated build in that run |
|---|---|---|---|
| `chrome.i18n.getMessage` for every message, once the lookup has started | 4.8, 8.3, 10.3 | 106, 118, 133 | 103, 114, 133 |
| Embedded catalogues, chosen by `chrome.i18n.getUILanguage` | 0.4, 0.5, 0.6 | 123, 138, 144 | 123, 134, 144 |

The totals do not resolve a few milliseconds, so the choice rests on the directly timed step. A content script's first `getMessage` waits for the browser process and
blocks the shop's main thread meanwhile. The second option has no such wait, but adds the four catalogues to the content script, as strings of which a shop's page
parses one. The browser itself still reads `_locales` for the manifest.

Either way the messages are copied early: after an update, a content script has no `chrome.i18n`, just when it must say that the extension is not responding.

`Intl` formats the panel's numbers, plurals, dates and language names. The badge takes its decimal separator and its abbreviations from the catalogue, since the first use of `Intl` in a page loads locale data.

## What screenshots showed

With Debian's language packs, in all three languages and both colour schemes:

- One text had stayed English. A test now fails for a message that no source file uses.
- The popup's German and Spanish buttons overflowed. The product name now gives way to them.
- "999 Tsd." and "999 mil" overflowed the badge's fixed width by 13 and 9 px, so all languages abbreviate with a letter.

A browser without its language pack reports English whatever it is asked for, so the browser test replaces `getUILanguage`.

# Aliases and sellers

## The problem

A shop's second domain had no reviews, and a scam seller's page showed its marketplace's 4.4. Both need a signed pointer from a host to another company.
An ordinary company must not pay for it: no round trip, and a few bytes. [docs/guides/sellers.md](../docs/guides/sellers.md) has the result.

## Where the pointer is

| Option | Cost to an ordinary lookup | |
|---|---|---|
| Ask for the pointer only after an absence | A round trip for every absent shop; misses a marketplace, which has a score | No |
| A member of the score | None | No: clients of 0.6.0 show an alias's JSON as a score, and a database's next score overwrites the rules |
| All rules in one signed list | A download that grows with the marketplaces, from another version than the page | No |
| A point range for the key `redirect` | 68.0 B | For `lookupAddress` |
| **The range of reviews starts at that key** | **1.0 B** | For the extension |

The bytes are the mean query, in base64, and section of 5,000 reference lookups in 300,000 generated records (`experiments/review-languages/MainLookupBytes.java`, without its patch).
The lookup of 0.6.0 has 9,071.6 B, and with counts 9,150.3 B. So filters, aliases and sellers together add 0.9%. The answer does not grow, because a first page's proof already shows the leaf before it.

The point range was built first, since 0.7% seemed harmless. But it makes the extension's query 189 bytes and four ranges, and mirrors refresh sections ahead only up to 160 bytes and three ranges.
Every edit of a popular company would have cost the next shopper a forwarded request. The price of the wider range is that a marketplace's first page has 19 reviews, and that
other keys between the two, such as `reply/1`, are skipped. If they displace all reviews, the extension asks again.

## Resolving

The client assumes the pointers that it knows, adds them to each query, and restarts if the answer changes the resolution. This wraps the plain and the filtered lookup
without changing either, and lets a next page skip the discovery. One alias step on each side of one rule bounds the work, whatever the records say.

A seller's name needed a form that 0.6.0 refuses. It reads both `acme@market.example` and `market.example/acme` as the marketplace, so a node that was not upgraded yet would have stored the seller's review there.

Rules are path templates, because regular expressions differ between the two languages and can backtrack. Values are plain text, because the state machine parses them, and two JSON parsers
[have disagreed before](filters.md#small-companies-have-no-index). Ids ignore ASCII case, so a writer need not know a rule to spell a name. That would merge two sellers whose ids differ only in case.

## No chains

"The target is no alias" is one read. "Nothing points at the new alias" needs a reverse index, and "an alias has no other record" concerns every put.

| Index | Problem |
|---|---|
| In the origin's metadata | A restore from mirrors pairs new records with old metadata |
| In the target's written record | `diff` and `revert` write one company per transaction, which would break the pair |
| Derived, in the target's partition | A company's deletion drops it, and every put needs a read |
| **Derived, in one reserved partition, and in memory** | A scan at each start, and a calculated 200 bytes of heap per alias |

On a busy machine with one origin node, `write` added 100,000 aliases in 16 s. `alias list` then took 5.9 s and `alias add` 2.4 s, of which a command's start is about 1.7 s.
Looking up the scores of 5,000 aliases took 4.9 s, and of 5,000 absent hosts 3.3 s (0.6.0: 3.1 s). These are single runs.

A deleted company keeps its aliases, so that `revert` restores everything. A node of 0.6.0 accepts a raw put of an alias without a check, and it is then in no index; clients still follow only one step.

## The cost of a lookup, at `7a349fac`

| Lookup | Round trips |
|---|---|
| An ordinary or absent company, or a marketplace itself | 1 |
| An alias or a seller | 2; up to 4 for a seller that is an alias, under an alias |
| Their next page, given the earlier answer's `redirects` | 1, or 2 with a filter |

The extension's first query starts its range of reviews at `redirect`, which adds one byte, and none to an ordinary company's answer. `lookupAddress` adds 51 bytes per name to a query,
and has at most 124 reviews a page, or 61 with a filter. [The journal](aliases-and-sellers.md) has the alternatives.

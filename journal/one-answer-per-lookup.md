# One answer per lookup

**Problem.** Testers found six wrong answers and one failed read with a common cause. An alias, a filter, a subdomain or a long
list takes several queries, and each query was treated as a lookup of its own. It raised the floor although nobody saw its answer,
and what it had proved was assumed to hold at the later version of the next.

**Decision.** The answer that has a page also has everything that decides whose page it is, and only a returned answer raises the
floor. In TypeScript a lookup is a chain of `LookupStep`s: a query, and a pure function from its answer to either the result or
the next step. `extendStep` adds a condition to every query of a chain, which is how redirect records and the nearer hosts join a
filtered page. In Java, `QueryExecutor` takes a predicate with the same meaning. The search evaluates it before it takes the
floor's lock.

**Options that were not built.**

- Commit after the lookup, and restart it if it was overtaken. That loses the search's repetition of a single overtaken query, and would have changed the path of one-query lookups. Java uses it only for lists of several batches, and for receipts.
- A floor for the duration of one lookup. It excludes the lagging honest mirror exactly as the client's floor did.
- Ask for one review of each nearer host in a private score's first query. It saves a round trip, but the size of every
  subdomain's answer would then depend on a review, where today it is the same for all.

**A consequence that needed a rule.** The rising floor had also forced the queries of one lookup to advance. Without it, a mirror
could alternate between two fresh versions until the limit of 400 queries ended the lookup. A node whose intermediate answer is
below its own previous one now fails that attempt, once, so the search moves on and no node is excluded.

**Cost.** Measured through the extension's lookup on an in-memory tree of 4,000 companies, with reviews of about 290 bytes. Each
cell is queries, query bytes and answer bytes, before padding. Times were not measured.

| Lookup | Before | After |
|---|---|---|
| First page of a domain | 1, 139, 6,812 | the same |
| First page of a subdomain under a covering parent | 1, 276, 7,258 | the same |
| First page of an alias | 2, 379, 7,881 | the same |
| First page of an alias's subdomain | 2, 516, 8,223 | 2, 609, 8,565 |
| Next page of a domain | 1, 142, 6,887 | 1, 193, 7,074 |
| Next page of a subdomain under a covering parent | 1, 282, 7,333 | 1, 286, 7,520 |
| Filter on a domain with 10 reviews | 2, 322, 4,595 | 2, 424, 4,850 |
| The same from a subdomain | 2, 322, 4,595 | 2, 610, 5,738 |
| Private score of a domain, or of a subdomain that has one | 1 query | the same bytes |
| Private score of a subdomain under a covering parent | 1, 194, 1,488 | 2, 385, 2,976 |
| The same, if the subdomain has reviews but no score | 1, 194, 1,580, and wrong | 3, 531, 4,487 |

A lookup of several queries now writes the floor once, instead of once for each query. After a key rotation, its intermediate
answers adopt no trust root, so each of its queries fetches the chain.

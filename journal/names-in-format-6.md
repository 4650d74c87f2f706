# Sellers, aliases and facets in log format 6

Testers found reviews that were acknowledged but hidden: by an alias, or from a filter. Each fix changes an apply rule,
and has to deal with what format 5 stored. The options were compared by reading; none was measured.

## Finding a host's sellers

A seller's partition hash does not reveal its host, so refusing an alias for a host with sellers needs an index.

| Option | Verdict |
|---|---|
| A signed entry per seller | It survives a restore from mirrors, but a large marketplace would fill one bucket, and every mirror would store it |
| A signed count per host | A delete that gives only the hash cannot decrement it once the names are lost |
| A scan of all names for each new alias | It would stop the signer for each line of a bulk write |
| Metadata beside the names | Chosen. It is a function of the names, so it is built once for an import or an upgraded store, and is lost only with them |

Sellers that format 5 stored under an alias are reported by `alias list`. Moving them automatically could overwrite the
target's sellers, and suspending the alias for one stray review would hide all the others.

## Reindexing

Deployed clients refuse a summary with another format byte or a further field, so a summary cannot say which rules built
it. Metadata cannot either, because a restore from mirrors loses it. Deleting each index and building it again would turn
filters off for hours.

The new facets of a review always have one entry that its old facets lack. That entry's presence therefore tells, for
each review, how it is counted. An edit subtracts the facets that it finds, and the backfill replaces each review by
itself. Every version is consistent, and the work can be repeated, so its position may be lost.

Only a summary with an unrated review or a deprecated code can be outdated, and the backfill skips the others. The rest
are read again after the upgrade and after every restore, within the existing 4 MiB per version, and an edit of theirs
parses the old value twice.

A first draft replaced deprecated codes in `ReviewFilter` while the origin still built entry keys from filters. That would
have changed the roots of format 5, so entry keys are now built from facets.

A second draft reindexed in every pass. An existing test then failed: a company that a full version had postponed waited
behind the rereading of others. Only the passes that an upgrade or a restore starts now reindex.

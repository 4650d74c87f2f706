/** The wire formats and the serving side of the version feed, which docs/sync.md specifies. */
package com.finchpost.replica.feed;

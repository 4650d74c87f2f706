/**
 * Private lookups. The selection policy runs unchanged, and the node of each attempt is the relay. This package adds the
 * gateway: which one, how the query reaches it, and which of the two a failure counts against. See
 * docs/design/private-lookups.md.
 */
package com.finchpost.client.oblivious;

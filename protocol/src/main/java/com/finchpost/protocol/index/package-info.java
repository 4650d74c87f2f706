/**
 * The records that the origin derives from a company's reviews, so that a filtered page and a rating histogram have the
 * same proofs as any other range. {@link com.finchpost.protocol.index.IndexKeys} has the layout, and
 * docs/formats/records.md the invariants. Nodes must derive the same bytes, so everything here is part of the origin's
 * log format.
 */
@NullMarked
package com.finchpost.protocol.index;

import org.jspecify.annotations.NullMarked;

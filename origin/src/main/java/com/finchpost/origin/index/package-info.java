/**
 * Keeps the derived records of {@code com.finchpost.protocol.index} equal to a recomputation from the reviews, in every
 * version. All that is needed to continue an index is in the data tree, so it survives a restore from mirrors. The only
 * other state is the position of the backfill, which may be too early without harm.
 */
@NullMarked
package com.finchpost.origin.index;

import org.jspecify.annotations.NullMarked;

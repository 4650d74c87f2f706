/**
 * Computes from the archive what undoes one credential's edits. See journal/revert.md.
 *
 * <p>One rule decides: a record gets back the value that it had before its <em>last uninterrupted run</em> of reverted edits,
 * unless another edit follows that run. Another edit is any other put or delete of the record, of another form of its id,
 * or of its company, including a refused takedown that found nothing to remove. If the reverted edits moved a review, another
 * edit of any of its copies counts for all.
 */
@NullMarked
package com.finchpost.origin.revert;

import org.jspecify.annotations.NullMarked;

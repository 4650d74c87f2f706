/**
 * The origin's end of the version feed. See docs/design/sync.md.
 *
 * <p>Its egress depends on the edit rate, and not on the number of mirrors. {@code OriginPolicy} sends each payload at
 * once to the holders of a fixed number of scheduled slots, from which the meshes spread it. Any other mirror waits in
 * the {@code FallbackQueue}, which shares a bounded budget fairly.
 */
package com.finchpost.origin.feed;

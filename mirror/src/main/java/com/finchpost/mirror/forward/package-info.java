/**
 * Fetches and verifies the sections of buckets that a mirror lacks. See docs/design/mirror.md.
 *
 * <p>{@code Forwarder} names the bucket by its hash, so a holder at any version with that hash can answer, and the
 * response is verified against the mirror's own top tree. It asks nearby ready holders, then distant ones, then the
 * origin. A holder never forwards the request again.
 */
package com.finchpost.mirror.forward;

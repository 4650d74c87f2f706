/**
 * Detects a damaged store ({@link StoreVerifier}, {@link StoreHealth}) and replaces it with a peer's checkpoint.
 */
package com.finchpost.origin.integrity;

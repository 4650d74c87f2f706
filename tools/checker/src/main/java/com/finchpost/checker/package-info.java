/**
 * Checks a recorded history against the promises in docs/guarantees.md.
 *
 * <p>The hashing, note parsing and query evaluation here repeat the product's on purpose. They are written from
 * docs/formats/protocol.md, so that a bug in the product cannot hide itself.
 */
package com.finchpost.checker;

/**
 * The API of the replicated log. Its sub-packages are internal, and each depends only on later ones: node, ratis, gate,
 * checkpoint, storage, peer.
 */
package com.finchpost.consensus;

/**
 * The files that describe a network and configure an origin node. See docs/guides/operator.md.
 *
 * <p>An operator writes one {@code NetworkSpec}, from which each node's {@code OriginConfig} is generated.
 * {@code NodeFiles} separates what a node cannot replace, such as its secret and its {@code KnownMembers}, from
 * {@code data/}, which it can copy from a peer.
 */
package com.finchpost.origin.config;

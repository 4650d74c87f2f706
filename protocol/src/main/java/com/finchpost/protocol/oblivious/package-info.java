/**
 * The formats of private lookups: Oblivious HTTP (RFC 9458) with one cipher suite, Binary HTTP (RFC 9292), padding, and
 * the gateways of a relay. The relay sees a client's address and ciphertexts; the gateway sees the query and the relay.
 * See docs/design/private-lookups.md.
 */
package com.finchpost.protocol.oblivious;

/** Relays clients' nonce batches to the origin. */
package com.finchpost.mirror.time;

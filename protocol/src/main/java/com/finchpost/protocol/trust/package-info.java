/** Trust roots, their rotation, and the rules by which a client accepts an answer. */
package com.finchpost.protocol.trust;

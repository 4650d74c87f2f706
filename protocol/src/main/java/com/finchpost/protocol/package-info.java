/** Formats, hashing, proof verification and acceptance rules. */
package com.finchpost.protocol;

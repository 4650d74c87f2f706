/**
 * A mirror's two roles in private lookups. As a relay it passes ciphertexts to other operators' mirrors, and as a gateway
 * it answers theirs. See docs/design/private-lookups.md.
 */
package com.finchpost.mirror.oblivious;

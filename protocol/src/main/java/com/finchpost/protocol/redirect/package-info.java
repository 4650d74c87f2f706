/**
 * Aliases and sellers. A company's {@link com.finchpost.protocol.redirect.Redirect} record either names another company
 * or has the {@link com.finchpost.protocol.redirect.SellerRule}s that find a seller in a URL. A {@link
 * com.finchpost.protocol.redirect.Resolution} follows at most three such records, whatever they contain.
 * docs/formats/records.md has the formats, and test-vectors/redirects.json the cases that both clients pass.
 */
@NullMarked
package com.finchpost.protocol.redirect;

import org.jspecify.annotations.NullMarked;

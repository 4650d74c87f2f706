/** Versioned Merkle store and bulk import. */
package com.finchpost.store;

/** Builds a new store from unsorted JSON Lines by external sorting. */
package com.finchpost.store.bulk;

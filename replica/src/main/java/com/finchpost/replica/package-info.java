/** Lookup, feed and repair serving shared by origin nodes and mirrors. */
package com.finchpost.replica;

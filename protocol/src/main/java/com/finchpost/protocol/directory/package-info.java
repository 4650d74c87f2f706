/** The entries of the mirror directory. */
package com.finchpost.protocol.directory;

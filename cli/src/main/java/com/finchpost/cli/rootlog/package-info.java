/** The commands that watch the public log of roots: {@code monitor} and {@code witness}. */
package com.finchpost.cli.rootlog;

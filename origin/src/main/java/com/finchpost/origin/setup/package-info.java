/** Offline operations that create node directories: a new network, a replacement node and a restore. */
package com.finchpost.origin.setup;

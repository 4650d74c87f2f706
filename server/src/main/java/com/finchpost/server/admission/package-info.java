/** Decides which connections and requests a node serves when a resource is scarce, and measures its traffic. */
package com.finchpost.server.admission;

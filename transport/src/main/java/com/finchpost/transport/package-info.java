/** HTTP client, event loops and TLS. */
package com.finchpost.transport;

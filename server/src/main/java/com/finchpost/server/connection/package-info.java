/** The server's Netty pipeline. A connection and its exchanges are confined to the connection's event loop. */
package com.finchpost.server.connection;

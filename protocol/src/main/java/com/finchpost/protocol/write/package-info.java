/** The requests and results of the write API. */
package com.finchpost.protocol.write;

/** The client of the origin's write API. */
package com.finchpost.client.write;

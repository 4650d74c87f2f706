/** Which nodes a client asks, and when. The policy is described in docs/client.md. */
package com.finchpost.client.selection;

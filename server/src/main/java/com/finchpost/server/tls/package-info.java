/** Server certificates: PEM files, ACME and a private certificate authority. */
package com.finchpost.server.tls;

/** HTTP serving, admission control, certificates and metrics. */
package com.finchpost.server;

/** Creates test clusters and controls their processes. See docs/guides/testing.md. */
package com.finchpost.harness.cluster;

/** What the origin publishes for each version: root, manifest, summary and deltas. */
package com.finchpost.protocol.version;

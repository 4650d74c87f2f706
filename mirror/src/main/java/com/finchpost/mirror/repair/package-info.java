/** Keeps a mirror's store equal to the network's in the shards that it owns. See docs/repair.md. */
package com.finchpost.mirror.repair;

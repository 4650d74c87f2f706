/** Follows the version feed through the peer meshes and applies it; see docs/sync.md. */
package com.finchpost.mirror.sync;

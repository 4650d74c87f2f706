/** Fetches and verifies the sections of buckets that a mirror lacks. See docs/mirror.md. */
package com.finchpost.mirror.forward;

/** Answers lookups from cached, stored and forwarded sections. See docs/mirror.md. */
package com.finchpost.replica.lookup;

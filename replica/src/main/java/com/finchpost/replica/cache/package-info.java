/** A cache of byte strings in memory, and under heavy load also in a file. */
package com.finchpost.replica.cache;

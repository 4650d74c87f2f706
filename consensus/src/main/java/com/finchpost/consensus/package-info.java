/** Replicated log on Apache Ratis, with durability guards. */
package com.finchpost.consensus;

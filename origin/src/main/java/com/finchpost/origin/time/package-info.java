/** Cluster time: the clock by which versions and time proofs are dated. */
package com.finchpost.origin.time;

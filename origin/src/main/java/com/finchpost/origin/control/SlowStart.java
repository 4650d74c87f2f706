package com.finchpost.origin.control;

/**
 * Present while a mirror's weight is below that of its declared uplink.
 *
 * @param sinceMillis when the weight was last set
 */
public record SlowStart(int targetWeight, long sinceMillis) {}

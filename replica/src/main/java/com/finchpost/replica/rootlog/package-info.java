/**
 * Serves and copies the public log of roots, whose formats are in {@code protocol.rootlog}.
 *
 * <p>Every node serves its {@code LogStore} through {@code LogEndpoints}. Mirrors and monitors fill a {@code
 * RootLogDirectory} with a {@code LogFollower}, which stores only entries that extend its copy to a signed checkpoint.
 */
package com.finchpost.replica.rootlog;

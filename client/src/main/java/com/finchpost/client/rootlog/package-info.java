/**
 * Checks accepted roots against the public log, after the lookups have returned, and creates receipts.
 *
 * <p>A proof under a checkpoint with a quorum of cosignatures needs no trust in the node that sends it, so the client
 * asks the mirror of its last lookup first, whose connection is open. Only two conflicting signatures of the online key
 * count as a fork: a missing proof can be an outage or a restore.
 */
package com.finchpost.client.rootlog;

/** Runs Apache Ratis on the transport and storage of this module, behind guards for its known hazards. */
package com.finchpost.consensus.ratis;

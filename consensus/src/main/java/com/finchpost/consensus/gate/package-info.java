/** The vote gate, which keeps a node with a possibly old disk from contradicting its earlier replies. */
package com.finchpost.consensus.gate;

/** The deterministic state machine: the same log yields the same versions and signatures on every node. */
package com.finchpost.origin.state;

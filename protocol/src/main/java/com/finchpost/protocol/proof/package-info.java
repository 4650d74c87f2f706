/** Queries, answers, and the verification of their proofs. */
package com.finchpost.protocol.proof;

/**
 * The {@link Outcome} of each transaction by id, so that a repeated transaction applies at most once.
 */
package com.finchpost.origin.outcome;

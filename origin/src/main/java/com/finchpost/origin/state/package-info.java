/**
 * The origin's replicated state as it is stored. {@link StateStore} holds the two signed trees and, in its metadata, the
 * tables that are not signed. {@link StateHead} names the log entry and the version that the store includes last.
 */
package com.finchpost.origin.state;

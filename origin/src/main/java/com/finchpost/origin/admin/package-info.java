/**
 * The HTTP APIs of operators and moderators, and their clients. See docs/guides/operator.md.
 *
 * <p>{@code AdminApi} covers the network's administration, and {@code RecordApi} the reading of records and their
 * history. Each defines its paths and bodies once, for both its endpoints and its client. Backups and exports are
 * downloaded in repeatable requests from one fixed state, which the node releases when it is idle.
 */
package com.finchpost.origin.admin;

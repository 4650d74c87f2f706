/**
 * {@code finchpost sync}: keeps the network equal to two PostgreSQL tables. See docs/database.md and
 * journal/postgres-connector.md.
 *
 * <p>Logical replication supplies only the keys of changed rows. Each <b>round</b> of the {@code Connector} opens a
 * database snapshot, collects the keys of all transactions that it contains, and reads their rows in it. The
 * {@code ChangeWriter} compares those rows with the origin and sends the differences, one transaction per company. So after a
 * round the network equals one snapshot, and a repeated event changes nothing.
 *
 * <p>A <b>reconciliation</b> is a round over all keys, in the snapshot of a new replication slot. It is the one answer to
 * whatever the stream cannot describe: the first start, a lost slot, a restore, {@code TRUNCATE}, or too many changed rows.
 */
package com.finchpost.cli.sync;

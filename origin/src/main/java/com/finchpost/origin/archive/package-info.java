/**
 * The archive: base backups and a continuous copy of the committed log, in a directory that no origin node can write.
 * See docs/guides/archive.md.
 *
 * <p>The {@link com.finchpost.origin.archive.Catalog} is the only index of the directory. It is replaced atomically, after
 * the data that it lists is durable and, unless the disk is full, before the files that it no longer lists are deleted.
 * Every other file is a
 * sequence of encrypted frames, each of which authenticates its archive, file and offset.
 */
@NullMarked
package com.finchpost.origin.archive;

import org.jspecify.annotations.NullMarked;

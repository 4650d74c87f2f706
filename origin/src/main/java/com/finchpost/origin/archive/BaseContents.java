package com.finchpost.origin.archive;

import java.util.List;

/** The first frame of a base. The following frames hold the files, in this order and in chunks of {@link #CHUNK_BYTES}. */
record BaseContents(List<StoredFile> files) {
    static final int CHUNK_BYTES = 1 << 20;

    record StoredFile(String name, long byteCount) {}
}

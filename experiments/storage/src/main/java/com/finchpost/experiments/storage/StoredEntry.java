package com.finchpost.experiments.storage;

import com.finchpost.protocol.codec.Bytes;
import com.finchpost.store.engine.Column;

/** One page or value, as either engine receives it. */
record StoredEntry(Column column, Bytes key, Bytes value) {}

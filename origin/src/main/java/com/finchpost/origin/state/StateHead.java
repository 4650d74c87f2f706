package com.finchpost.origin.state;

import com.finchpost.consensus.LogPosition;
import com.finchpost.origin.outcome.OutcomeTable;
import com.finchpost.protocol.codec.Bytes;
import com.finchpost.protocol.codec.Hash;
import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.config.ConfigFormat;
import com.finchpost.store.StoreCorruptionException;
import com.finchpost.store.StoreReader;
import com.finchpost.store.WriteTransaction;

/** Where the stored state stands: the log entry that it includes last, and what the next version builds on. */
public record StateHead(
        int format,
        LogPosition position,
        long version,
        long timestampMillis,
        Hash manifestHash,
        OutcomeTable outcomes) {
    public static final int FORMAT = 1;

    private static final Bytes KEY = Bytes.ofUtf8("head");

    public StateHead {
        ConfigFormat.checkFormat(format, FORMAT);
    }

    public static StateHead read(StoreReader store) {
        Bytes encoded = store.getMetadata(KEY);
        if (encoded == null) {
            throw new StoreCorruptionException("the store has no origin state");
        }
        return Json.decode(encoded.array(), StateHead.class);
    }

    public void write(WriteTransaction store) {
        store.putMetadata(KEY, Bytes.wrap(Json.encode(this)));
    }
}

package com.finchpost.origin.control;

import com.finchpost.protocol.note.SigningKey;

/** Supplies the key with which a state machine signs the versions of a key epoch. */
public interface OnlineKeySource {
    SigningKey getOnlineKey(KeyEpoch epoch);
}

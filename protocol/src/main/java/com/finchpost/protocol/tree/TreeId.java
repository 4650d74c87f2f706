package com.finchpost.protocol.tree;

/** The two trees under a signed root. */
public enum TreeId {
    DATA,
    DIRECTORY
}

package com.finchpost.store.engine;

/** The column families. They differ in block size and compression, and are compacted independently. */
public enum Column {
    METADATA("default"),
    PAGES("pages"),
    VALUES("values");

    final String familyName;

    Column(String familyName) {
        this.familyName = familyName;
    }
}

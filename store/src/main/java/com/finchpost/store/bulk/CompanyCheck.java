package com.finchpost.store.bulk;

/** Looks for mistakes among the input records of one company, which arrive in {@link ImportRecord}'s order. */
public interface CompanyCheck {
    void checkRecord(ImportRecord record);

    default void finishCompany() {}
}

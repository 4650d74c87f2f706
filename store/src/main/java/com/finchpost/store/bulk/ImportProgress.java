package com.finchpost.store.bulk;

/**
 * How far an import has come.
 *
 * @param completedRecords records processed in this phase
 * @param totalRecords records in the input; 0 while it is being read
 * @param inputBytes bytes of input read so far
 */
public record ImportProgress(Phase phase, long completedRecords, long totalRecords, long inputBytes) {
    public enum Phase {
        /** The input is parsed and spilled to sorted runs. */
        READING,
        /** The runs are merged into the store. */
        BUILDING
    }
}

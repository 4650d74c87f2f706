package com.finchpost.server.admission;

/** Receives a scheduler's decision about work that had to wait. It is called at most once. */
@FunctionalInterface
public interface AdmissionListener {
    void onDecision(boolean admitted);
}

package com.finchpost.transport;

/** A program whose only carrier computes without a pause. It prints the highest number of temporary carriers. */
final class CarrierOverload {
    private CarrierOverload() {}

    static void main() throws InterruptedException {
        Thread.startVirtualThread(() -> {
            while (true) {
                Thread.onSpinWait();
            }
        });
        try (var _ = EventLoops.create(1)) {
            long maxCount = 0;
            for (int step = 0; step < 60; step++) {
                Thread.sleep(50);
                maxCount = Math.max(maxCount, CarrierDeadlock.countThreads("temporary-carrier"));
            }
            IO.print(maxCount);
        }
    }
}

package com.finchpost.benchmark.write;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.finchpost.protocol.Limits;
import com.finchpost.protocol.write.Operation;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** Writers that each send {@code transactionCount} transactions as soon as their previous ones are acknowledged. */
public record ClosedLoopWrites(int writerCount, int transactionCount, int transactionSize) {
    private static final int CHECKED_EDIT_COUNT = 1_000;

    /** Parses the form of {@link #toString}. */
    public static ClosedLoopWrites parse(String text) {
        checkArgument(
                text.matches("[1-9][0-9]{0,3}(x[1-9][0-9]{0,3}){2}"),
                "load '%s' must have the form WRITERSxTRANSACTIONSxEDITS, each from 1 to 9999",
                text);
        List<Integer> numbers =
                Splitter.on('x').splitToStream(text).map(Integer::valueOf).toList();
        return new ClosedLoopWrites(numbers.get(0), numbers.get(1), numbers.get(2));
    }

    /** Returns edits per second after the first quarter, which is warm-up, and checks a sample by reading it back. */
    double measureRate(WriteTarget target, List<Operation> edits) throws InterruptedException, ExecutionException {
        List<Operation> measured = edits.subList(edits.size() / 4, edits.size());
        writeAll(target, edits.subList(0, edits.size() / 4));
        long startNanos = System.nanoTime();
        writeAll(target, measured);
        double rate = measured.size() * 1e9 / (System.nanoTime() - startNanos);
        checkSample(target, edits);
        return rate;
    }

    void writeAll(WriteTarget target, List<Operation> edits) throws InterruptedException, ExecutionException {
        List<Callable<Integer>> requests =
                Lists.transform(Lists.partition(edits, transactionCount * transactionSize), batch -> () -> {
                    target.writeEdits(batch, transactionSize);
                    return batch.size();
                });
        try (ExecutorService writers = Executors.newFixedThreadPool(writerCount)) {
            for (Future<Integer> request : writers.invokeAll(requests)) {
                request.get();
            }
        }
    }

    /** Concurrent requests are unordered, so only keys with a single edit have a known final value. */
    private static void checkSample(WriteTarget target, List<Operation> edits) {
        List<Operation> sample =
                edits.stream()
                        .collect(Collectors.groupingBy(edit -> edit.company() + "/" + edit.key()))
                        .values()
                        .stream()
                        .filter(sameKey -> sameKey.size() == 1)
                        .map(List::getFirst)
                        .limit(CHECKED_EDIT_COUNT)
                        .toList();
        for (List<Operation> batch : Lists.partition(sample, Limits.MAX_QUERY_RANGES)) {
            List<Optional<String>> expected = batch.stream()
                    .map(edit -> Optional.ofNullable(edit.value()))
                    .toList();
            checkState(
                    target.readValues(batch).equals(expected), "an acknowledged edit was read back with a wrong value");
        }
    }

    @Override
    public String toString() {
        return writerCount + "x" + transactionCount + "x" + transactionSize;
    }
}

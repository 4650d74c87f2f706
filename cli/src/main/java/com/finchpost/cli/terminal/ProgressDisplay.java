package com.finchpost.cli.terminal;

import com.finchpost.store.bulk.ImportProgress;
import me.tongfei.progressbar.ConsoleProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** One progress bar per phase of a long operation, on standard error. */
public final class ProgressDisplay implements AutoCloseable {
    private @Nullable ProgressBar bar;

    public void showImport(ImportProgress progress) {
        showProgress(
                progress.phase() == ImportProgress.Phase.READING ? "Reading records" : "Building the tree",
                progress.completedRecords(),
                progress.totalRecords());
    }

    /** Updates the bar; {@code total} is 0 while it is unknown. */
    public void showProgress(String phase, long completed, long total) {
        if (bar == null || !bar.getTaskName().equals(phase)) {
            close();
            bar = new ProgressBarBuilder()
                    .setTaskName(phase)
                    // The default consumer probes the shared terminal without the lock under which another bar closes
                    // it.
                    .setConsumer(new ConsoleProgressBarConsumer(System.err))
                    .setStyle(ProgressBarStyle.ASCII)
                    .setInitialMax(total > 0 ? total : -1)
                    .build();
        }
        bar.stepTo(completed);
    }

    @Override
    public void close() {
        if (bar != null) {
            bar.close();
            bar = null;
        }
    }
}

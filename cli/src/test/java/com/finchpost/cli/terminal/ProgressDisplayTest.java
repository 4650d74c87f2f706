package com.finchpost.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import me.tongfei.progressbar.TerminalUtils;
import org.junit.jupiter.api.Test;

class ProgressDisplayTest {
    /** Any bar that ends clears the library's shared terminal, under the lock that this test holds. */
    @Test
    @SuppressWarnings("LockOnNonEnclosingClassLiteral")
    void barDoesNotOpenTheSharedTerminalWithoutItsLock() throws Exception {
        Field terminal = TerminalUtils.class.getDeclaredField("terminal");
        terminal.setAccessible(true);
        try (ProgressDisplay display = new ProgressDisplay()) {
            synchronized (TerminalUtils.class) {
                terminal.set(null, null);

                Thread.ofPlatform()
                        .start(() -> display.showProgress("Phase", 1, 2))
                        .join();

                assertThat(terminal.get(null)).isNull();
            }
        }
    }
}

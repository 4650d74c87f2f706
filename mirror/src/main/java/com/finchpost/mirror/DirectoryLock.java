package com.finchpost.mirror;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.Path;

/** An exclusive {@code flock}. Unlike Java's exclusive file locks, it needs no writable descriptor. */
final class DirectoryLock {
    private static final int O_RDONLY = 0;
    private static final int LOCK_EX = 2;
    private static final int LOCK_NB = 4;

    private DirectoryLock() {}

    /** Locks {@code directory} until {@code resources} is closed, or returns false if it is already locked. */
    static boolean tryLockDirectory(Path directory, Closer resources) throws IOException {
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            descriptor = callFunction(
                    "open",
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
                    arena.allocateFrom(directory.toAbsolutePath().toString()),
                    O_RDONLY);
        }
        if (descriptor < 0) {
            throw new IOException("cannot open the directory " + directory + " for reading");
        }
        resources.register(() -> callFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor));
        return callFunction("flock", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT), descriptor, LOCK_EX | LOCK_NB)
                == 0;
    }

    @CanIgnoreReturnValue
    @SuppressWarnings("restricted")
    private static int callFunction(String name, FunctionDescriptor signature, Object... arguments) throws IOException {
        Linker linker = Linker.nativeLinker();
        try {
            return (int) linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature)
                    .invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IOException("cannot call the C function " + name, e);
        }
    }
}

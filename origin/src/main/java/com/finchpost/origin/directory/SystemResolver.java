package com.finchpost.origin.directory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Calls {@code getaddrinfo} for its error code, which {@link java.net.InetAddress} reduces to a localised message. */
final class SystemResolver {
    private static final int EAI_NONAME = -2;
    private static final int EAI_NODATA = -5;
    private static final MethodHandle GETADDRINFO =
            linkFunction("getaddrinfo", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, ADDRESS));
    private static final MethodHandle FREEADDRINFO = linkFunction("freeaddrinfo", FunctionDescriptor.ofVoid(ADDRESS));

    private SystemResolver() {}

    /** Returns whether the resolver lists addresses of {@code host} or denies that any exist. Blocks in native code. */
    static boolean hasDefiniteAnswer(String host) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment result = arena.allocate(ADDRESS);
            int status = (int)
                    GETADDRINFO.invokeExact(arena.allocateFrom(host), MemorySegment.NULL, MemorySegment.NULL, result);
            if (status == 0) {
                FREEADDRINFO.invokeExact(result.get(ADDRESS, 0));
            }
            return status == 0 || status == EAI_NONAME || status == EAI_NODATA;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call getaddrinfo for host " + host, e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
